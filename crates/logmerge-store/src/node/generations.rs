//! Detects that the store has missed a restore of the other disks, so that its blocks have the ids of newer ones.
//!
//! After a rollback, the servers cannot tell whether the store's record is of a lost continuation of their log or of another
//! history. So the store keeps the nonces of the generations that preceded its record.

use std::io;

use logmerge_rpc::messages::{GENERATION_SHIFT, ServedGeneration, WitnessRecord};
use logmerge_runtime::{Disk, replace_file};

use crate::storage::{decode_with_checksum, encode_with_checksum};

const FILE_NAME: &str = "generations";
/// About twice as many as a log has.
const NONCE_COUNT: usize = 511;

/// The most recent first, padded with zeros.
#[derive(PartialEq)]
pub(super) struct KnownNonces([u64; NONCE_COUNT]);

impl KnownNonces {
    /// A missing or corrupt file counts as empty. Blocks.
    pub fn load(disk: &dyn Disk) -> Self {
        let mut bytes = vec![0; size_of::<(Self, u64)>()];
        let result = disk.open_file(FILE_NAME).and_then(|file| file.read_exact_at(&mut bytes, 0));
        Self(result.ok().and_then(|()| decode_with_checksum(&bytes)).unwrap_or([0; NONCE_COUNT]))
    }

    /// Stores these nonces and those of `generations`. Blocks.
    pub fn store_union(&self, disk: &dyn Disk, generations: &[ServedGeneration]) -> io::Result<()> {
        let added_nonces = Vec::from_iter(generations.iter().rev().map(|served| served.nonce));
        let mut nonces =
            added_nonces.iter().chain(self.0.iter().filter(|nonce| !added_nonces.contains(nonce)));
        let union = Self(std::array::from_fn(|_| nonces.next().copied().unwrap_or(0)));
        if union == *self { Ok(()) } else { replace_file(disk, FILE_NAME, &encode_with_checksum(&union.0)) }
    }

    /// Returns a generation that continues an earlier entry than that of `record`, and is not an ancestor of it.
    pub fn find_diverged_generation(
        &self,
        record: WitnessRecord,
        generations: &[ServedGeneration],
    ) -> Option<u32> {
        // Format version 2 stored no nonce.
        let nonce = Some(record.generation_nonce).filter(|nonce| *nonce != 0)?;
        let may_be_ancestor = |served: &ServedGeneration| {
            u64::from(served.generation) < record.position.term >> GENERATION_SHIFT
                && (self.0.contains(&served.nonce) || !self.0.contains(&nonce))
        };
        let mut candidates = generations.iter().rev().take_while(|served| served.nonce != nonce);
        let diverged = candidates.find(|served| {
            served.base_position.is_some_and(|position| position < record.position)
                && !may_be_ancestor(served)
        });
        diverged.map(|served| served.generation)
    }
}
