//! The transfers of releases, which grants pass on so that their clients read no store.
//!
//! A transfer's contents were committed and current when its client released them, and an item changes only under
//! a writable lock. So they are still current in two cases:
//!
//! 1. While the partitions of that release stay locked, if the range can be granted and the requester has had no other
//!    grant. Nothing is released meanwhile.
//! 2. Later, if the range has been locked shared ever since. `Holders::has_tag` tells.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use foldhash::fast::FixedState;
use logmerge_format::{ClientId, InodeNumber, KeyKind, KeyRange};
use logmerge_rpc::messages::{ItemRange, LockMode, Transfer};
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};

use super::partition::LockedPartitions;

/// `churn` at 40,000 files a second offers about 4.5 MB a second, and a directory is lent for 16 s.
const CACHE_BYTES: u64 = 128 << 20;
/// The share for offers that have been used. Most are soon stale, so the default of 97% would evict each new offer early.
const HOT_CACHE_SHARE: f64 = 0.1;
/// Fixed, since the default depends on the machine and a simulation must not.
const CACHE_SHARD_COUNT: usize = 64;
const MAX_KEPT_LOCKS: usize = 512;

/// A client that is told of the first later readers of its offer, so that it commits while they walk on.
#[derive(Clone, Copy)]
pub(super) struct DirectoryWriter {
    pub client_id: ClientId,
    pub directory: InodeNumber,
    pub expiry: Duration,
}

/// The transfers of one release.
pub(super) struct Offer {
    /// Of the revocation.
    pub required: KeyRange,
    pub requester: ClientId,
    pub transfers: Vec<Transfer>,
    pub writer: Option<DirectoryWriter>,
}

impl Offer {
    /// For a request that still waits for other holders. The contents may be stale by its grant.
    pub fn keep_exclusive_locks(self, kept: &mut Vec<Transfer>) {
        let exclusive = self
            .transfers
            .into_iter()
            .filter(|transfer| transfer.mode == LockMode::Exclusive && transfer.range != self.required);
        kept.extend(exclusive.map(|transfer| Transfer { contents: Vec::new(), ..transfer }));
        kept.sort_unstable_by(|first, second| first.range.cmp(&second.range));
        kept.dedup();
        kept.truncate(MAX_KEPT_LOCKS);
    }
}

struct SharedOffer {
    tag: u64,
    grant_count: AtomicU64,
    size_bytes: usize,
    writer: Option<DirectoryWriter>,
    transfers: Vec<Transfer>,
}

#[derive(Clone)]
struct OfferWeighter;

impl Weighter<KeyRange, Arc<SharedOffer>> for OfferWeighter {
    fn weight(&self, _: &KeyRange, offer: &Arc<SharedOffer>) -> u64 {
        (size_of::<(KeyRange, SharedOffer)>() + offer.size_bytes) as u64
    }
}

/// One of the first grants of a shared offer.
pub(super) struct Loan {
    pub writer: Option<DirectoryWriter>,
}

pub(super) struct TransferCache {
    shared_offers: Cache<KeyRange, Arc<SharedOffer>, OfferWeighter, FixedState>,
}

impl TransferCache {
    /// The first this many grants of a shared offer are loans.
    const MAX_LOAN_COUNT: u64 = 8;

    pub fn new() -> Self {
        let options = OptionsBuilder::new()
            .weight_capacity(CACHE_BYTES)
            .hot_allocation(HOT_CACHE_SHARE)
            .shards(CACHE_SHARD_COUNT)
            .build();
        let options = options.expect("the capacity is set");
        Self {
            shared_offers: Cache::with_options(
                options,
                OfferWeighter,
                FixedState::default(),
                DefaultLifecycle::default(),
            ),
        }
    }

    /// Keeps the shared transfers of `offer` for later readers. `tag` is unique and not 0.
    pub fn share_offer(&self, offer: &Offer, tag: u64, partitions: &mut LockedPartitions) {
        // One file seldom has a second reader, unlike the directories on its path.
        let has_data = |contents: &ItemRange| {
            contents.items.first().is_some_and(|item| item.0.kind() == Some(KeyKind::Data))
        };
        let has_files = offer.transfers.iter().flat_map(|transfer| &transfer.contents).any(has_data);
        if has_files && offer.transfers.len() <= 2 {
            return;
        }
        let shared = offer
            .transfers
            .iter()
            .filter(|transfer| transfer.mode == LockMode::Shared && !transfer.contents.is_empty());
        let transfers = Vec::from_iter(shared.cloned());
        for Transfer { range, .. } in &transfers {
            partitions.get_for_range(range).holders.tag_shared_range(range, tag);
        }
        if has_files && offer.writer.is_some() {
            // A new directory and its newest files. The next walker needs at most one of those.
            let mut writer = offer.writer;
            for entry in
                transfers.chunk_by(|_, next| next.range.start.kind() != Some(KeyKind::DirectoryEntry))
            {
                self.insert_offer(entry[0].range.clone(), tag, writer.take(), entry.to_vec());
            }
            return;
        }
        // A directory and its only subdirectory. A walker that holds all names of the parent asks for the attributes.
        if let [_, attributes, _, _] = &transfers[..] {
            self.insert_offer(attributes.range.clone(), tag, None, transfers[1..].to_vec());
        }
        if !transfers.is_empty() {
            self.insert_offer(offer.required.clone(), tag, offer.writer, transfers);
        }
    }

    fn insert_offer(
        &self,
        required: KeyRange,
        tag: u64,
        writer: Option<DirectoryWriter>,
        transfers: Vec<Transfer>,
    ) {
        let contents = transfers.iter().flat_map(|transfer| &transfer.contents);
        let size_bytes = size_of_val(&transfers[..]) + contents.map(ItemRange::size_bytes).sum::<usize>();
        let offer = SharedOffer { tag, grant_count: AtomicU64::new(0), size_bytes, writer, transfers };
        self.shared_offers.insert(required, Arc::new(offer));
    }

    /// Appends the current transfers that are kept for a lock on `required`, and adds their partitions to `partitions`.
    pub fn copy_transfers(
        &self,
        required: &KeyRange,
        partitions: &mut LockedPartitions,
        output: &mut Vec<Transfer>,
    ) -> Option<Loan> {
        let offer = self.shared_offers.get(required)?;
        let current = offer.transfers.iter().filter(|Transfer { range, .. }| {
            partitions
                .try_add_range(range)
                .is_some_and(|partition| partition.holders.has_tag(range, offer.tag))
        });
        output.extend(current.cloned());
        let is_loan = offer.grant_count.fetch_add(1, Ordering::Relaxed) < Self::MAX_LOAN_COUNT;
        is_loan.then_some(Loan { writer: offer.writer })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_cache_keeps_the_newest_offers() {
        const OFFER_BYTES: u64 = 4096;
        let (cache, offer_count) = (TransferCache::new(), 2 * CACHE_BYTES / OFFER_BYTES);
        let get_range = |index| KeyRange::for_attributes(InodeNumber(index));
        for range in (0..offer_count).map(get_range) {
            let items = vec![(range.start.clone(), [0; OFFER_BYTES as usize].as_slice().into())];
            let contents = vec![ItemRange { keys: range.clone(), items }];
            cache.insert_offer(
                range.clone(),
                1,
                None,
                vec![Transfer { range, mode: LockMode::Shared, contents }],
            );
        }
        let newest = (offer_count * 3 / 4..offer_count).map(get_range);
        assert_eq!(newest.filter(|range| !cache.shared_offers.contains_key(range)).count(), 0);
    }
}
