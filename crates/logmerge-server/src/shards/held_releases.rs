//! Holds the early releases of one stream until their transaction has committed (I2), and the witnesses have recorded that.
//!
//! Later releases and closes wait behind them, so the lock table sees what it would see after a network delay. The exception is
//! a release of other keys that needs no commit. It passes them, as it would if another shard had those keys.
//! The messages end with their stream; the client's next report replaces them.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use logmerge_format::KeyRange;
use logmerge_rpc::messages::{ClientLockMessage, Release};

use super::validation::{MessageError, check_queue_length};
use crate::locks::LockStream;

/// These bound the search for a conflict with a held release.
const MAX_PASSED_MESSAGES: usize = 32;
const MAX_COMPARED_RANGES: usize = 64;

#[derive(Default)]
pub(super) struct HeldReleases(VecDeque<ClientLockMessage>);

fn get_awaited_transaction(message: &ClientLockMessage) -> u64 {
    if let ClientLockMessage::Release(release) = message { release.awaited_transaction } else { 0 }
}

/// A transfer can have keys whose lock its release does not restrict. They must not change before their contents are cached.
fn iter_ranges(release: &Release) -> impl Iterator<Item = &KeyRange> {
    let transferred = release.transfers.iter().map(|transfer| &transfer.range);
    release.ranges.iter().map(|(range, _)| range).chain(transferred).chain(&release.unpublished)
}

/// Whether `release` and the earlier message `held` have the same effect in either order.
fn can_pass(release: &Release, held: &ClientLockMessage, stream: &LockStream) -> bool {
    let ClientLockMessage::Release(held) = held else { return release.open_inodes.is_empty() };
    // `held` must not end the locks of the grants that only `release` confirms.
    let confirmed_numbers = held.grant_count.saturating_add(1)..=release.grant_count;
    [held, release].iter().all(|release| iter_ranges(release).nth(MAX_COMPARED_RANGES).is_none())
        && iter_ranges(held).all(|range| {
            iter_ranges(release).all(|other| !other.overlaps(range))
                && !stream.has_unconfirmed_grant(range, &confirmed_numbers)
        })
}

impl HeldReleases {
    /// The record that the first message waits for.
    pub fn get_next_transaction(&self) -> Option<u64> {
        self.0.front().map(get_awaited_transaction)
    }

    pub fn must_hold(&self, message: &ClientLockMessage, stream: &LockStream) -> bool {
        match message {
            ClientLockMessage::Release(release) => {
                release.awaited_transaction > 0
                    || self.0.len() > MAX_PASSED_MESSAGES
                    || !self.0.iter().all(|held| can_pass(release, held, stream))
            }
            ClientLockMessage::CloseInodes(_) => !self.0.is_empty(),
            _ => false,
        }
    }

    pub fn hold_message(&mut self, message: ClientLockMessage) -> Result<(), MessageError> {
        check_queue_length(self.0.len()).map(|()| self.0.push_back(message))
    }

    /// Returns the next message that may take effect. The records `applied_numbers` have applied, and no later one has.
    pub fn pop_message(&mut self, applied_numbers: &RangeInclusive<u64>) -> Option<ClientLockMessage> {
        let mut message =
            self.0.pop_front_if(|message| get_awaited_transaction(message) <= *applied_numbers.end())?;
        if let ClientLockMessage::Release(release) = &mut message
            && (1..*applied_numbers.start()).contains(&release.awaited_transaction)
        {
            // If the awaited record was refused, the contents may refer to data blocks that were never published.
            release.transfers.clear();
        }
        Some(message)
    }
}

#[cfg(test)]
mod tests {
    use logmerge_format::{ClientId, InodeNumber};
    use logmerge_rpc::messages::{LockMode, Transfer};

    use super::*;

    fn get_range(inode: u64) -> KeyRange {
        KeyRange::for_attributes(InodeNumber(inode))
    }

    fn build_release(inode: u64, grant_count: u64) -> Release {
        Release { ranges: vec![(get_range(inode), None)], grant_count, ..Release::default() }
    }

    #[test]
    fn release_passes_only_the_messages_that_it_cannot_affect() {
        let stream = LockStream::new(ClientId(1), &tokio::sync::mpsc::unbounded_channel().0);
        [1, 2, 1].into_iter().for_each(|inode| stream.send_grant(Box::default(), [get_range(inode)]));
        let transfers = vec![Transfer { range: get_range(3), mode: LockMode::Shared, contents: Vec::new() }];
        let early_release = Release { awaited_transaction: 1, transfers, ..build_release(1, 1) };
        let close = ClientLockMessage::CloseInodes(vec![InodeNumber(2)]);
        let held = HeldReleases([ClientLockMessage::Release(early_release), close].into());
        for (description, release, expected) in [
            ("other keys", build_release(2, 2), false),
            ("the same keys", build_release(1, 2), true),
            ("the transferred keys", build_release(3, 2), true),
            ("confirms a new grant of the held keys", build_release(2, 3), true),
            ("needs a commit", Release { awaited_transaction: 1, ..build_release(2, 2) }, true),
            ("reopens an inode", Release { open_inodes: vec![InodeNumber(2)], ..build_release(2, 2) }, true),
        ] {
            assert_eq!(
                held.must_hold(&ClientLockMessage::Release(release), &stream),
                expected,
                "{description}"
            );
        }
    }
}
