//! Inodes that clients have open without holding their locks.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use logmerge_format::{ClientId, InodeNumber};

#[derive(Default)]
pub(crate) struct OpenInodes {
    by_inode: BTreeSet<(InodeNumber, ClientId)>,
    by_client: BTreeSet<(ClientId, InodeNumber)>,
}

impl OpenInodes {
    pub fn add_inodes(&mut self, client_id: ClientId, inodes: &[InodeNumber]) {
        for &inode in inodes {
            self.by_inode.insert((inode, client_id));
            self.by_client.insert((client_id, inode));
        }
    }

    pub fn remove_inodes(&mut self, client_id: ClientId, inodes: &[InodeNumber]) {
        for &inode in inodes {
            self.by_inode.remove(&(inode, client_id));
            self.by_client.remove(&(client_id, inode));
        }
    }

    pub fn list_client_inodes(&self, client_id: ClientId) -> Vec<InodeNumber> {
        let entries = self.by_client.range((client_id, InodeNumber(0))..=(client_id, InodeNumber(u64::MAX)));
        entries.map(|(_, inode)| *inode).collect()
    }

    pub fn remove_client(&mut self, client_id: ClientId) {
        let entries = (client_id, InodeNumber(0))..=(client_id, InodeNumber(u64::MAX));
        for (_, inode) in self.by_client.extract_if(entries, |_| true) {
            self.by_inode.remove(&(inode, client_id));
        }
    }

    /// The opens of `inodes` by clients other than `client_id`, in inode order.
    pub fn iter_other_opens(
        &self,
        client_id: ClientId,
        inodes: RangeInclusive<InodeNumber>,
    ) -> impl Iterator<Item = (InodeNumber, ClientId)> {
        let entries = (*inodes.start(), ClientId(0))..=(*inodes.end(), ClientId(u64::MAX));
        self.by_inode.range(entries).copied().filter(move |(_, id)| *id != client_id)
    }
}
