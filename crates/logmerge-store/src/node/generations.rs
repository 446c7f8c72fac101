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
        let (nonce, generation) =
            (record.generation_nonce, (record.position.term >> GENERATION_SHIFT) as u32);
        if nonce == 0 {
            // Format version 2 stored no nonce, and verified no generation. So its records precede every verified one.
            let first_verified = generations.iter().find(|served| served.base_position.is_some())?;
            return Some(first_verified.generation).filter(|first| *first <= generation);
        }
        let may_be_ancestor = |served: &ServedGeneration| {
            served.generation < generation && (self.0.contains(&served.nonce) || !self.0.contains(&nonce))
        };
        let mut candidates = generations.iter().rev().take_while(|served| served.nonce != nonce);
        let diverged = candidates.find(|served| {
            served.base_position.is_some_and(|position| position < record.position)
                && !may_be_ancestor(served)
        });
        diverged.map(|served| served.generation)
    }
}

#[cfg(test)]
mod tests {
    use logmerge_rpc::messages::RaftPosition;

    use super::*;

    #[test]
    fn record_without_a_nonce_has_diverged_if_its_generation_was_verified() {
        let generations =
            [ServedGeneration { generation: 2, nonce: 7, base_position: Some(RaftPosition::default()) }];
        for (generation, expected) in [(1u64, None), (2, Some(2)), (3, Some(2))] {
            let position = RaftPosition { term: generation << GENERATION_SHIFT, index: 9 };
            let record =
                WitnessRecord { position, generation_nonce: 0, time: std::time::UNIX_EPOCH, store_count: 3 };
            assert_eq!(
                KnownNonces([0; NONCE_COUNT]).find_diverged_generation(record, &generations),
                expected
            );
        }
    }
}
