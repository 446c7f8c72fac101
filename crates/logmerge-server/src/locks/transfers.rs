//! The transfers of releases, which grants pass on so that their clients read no store.
//!
//! A transfer's contents were committed and current when its client released them, and an item changes only under
//! a writable lock. So they are still current in two cases:
//!
//! 1. While that release is being handled, if the range can be granted. Nothing is released meanwhile.
//! 2. Later, if the range has been locked shared ever since. [`Holders::has_tag`] tells.

use std::time::Duration;

use foldhash::fast::FixedState;
use logmerge_format::{ClientId, InodeNumber, KeyKind, KeyRange};
use logmerge_rpc::messages::{ItemRange, LockMode, Transfer};
use quick_cache::Weighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};

use super::holders::Holders;

const CACHE_BYTES: u64 = 32 << 20;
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
    grant_count: u64,
    size_bytes: usize,
    writer: Option<DirectoryWriter>,
    transfers: Vec<Transfer>,
}

#[derive(Clone)]
struct OfferWeighter;

impl Weighter<KeyRange, SharedOffer> for OfferWeighter {
    fn weight(&self, _: &KeyRange, offer: &SharedOffer) -> u64 {
        (size_of::<(KeyRange, SharedOffer)>() + offer.size_bytes) as u64
    }
}

pub(super) struct TransferCache {
    /// Set only while its release is being handled.
    pub current_offer: Option<Offer>,
    /// The writers to send `DirectoryWalked`.
    pub walked_writers: Vec<DirectoryWriter>,
    shared_offers: Cache<KeyRange, SharedOffer, OfferWeighter, FixedState>,
}

impl TransferCache {
    /// The first this many grants of a shared offer are loans.
    const MAX_LOAN_COUNT: u64 = 8;

    pub fn new() -> Self {
        let shared_offers =
            Cache::with(CACHE_BYTES, OfferWeighter, FixedState::default(), DefaultLifecycle::default());
        Self { current_offer: None, walked_writers: Vec::new(), shared_offers }
    }

    /// Keeps the shared transfers of `offer` for later readers. `tag` is unique and not 0.
    pub fn share_offer(&mut self, offer: &Offer, tag: u64, holders: &mut Holders) {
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
        transfers.iter().for_each(|transfer| holders.tag_shared_range(&transfer.range, tag));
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
        &mut self,
        required: KeyRange,
        tag: u64,
        writer: Option<DirectoryWriter>,
        transfers: Vec<Transfer>,
    ) {
        let contents = transfers.iter().flat_map(|transfer| &transfer.contents);
        let size_bytes = size_of_val(&transfers[..]) + contents.map(ItemRange::size_bytes).sum::<usize>();
        self.shared_offers
            .insert(required, SharedOffer { tag, grant_count: 0, size_bytes, writer, transfers });
    }

    /// Appends the current transfers that go with a lock on `required`, and returns whether they are a loan.
    pub fn take_transfers(
        &mut self,
        client_id: ClientId,
        required: &KeyRange,
        holders: &Holders,
        output: &mut Vec<Transfer>,
    ) -> bool {
        if let Some(mut offer) =
            self.current_offer.take_if(|offer| offer.requester == client_id && offer.required == *required)
        {
            std::mem::swap(output, &mut offer.transfers);
            output.append(&mut offer.transfers);
            return true;
        }
        let Some(mut offer) = self.shared_offers.get_mut(required) else { return false };
        output.extend(
            offer.transfers.iter().filter(|transfer| holders.has_tag(&transfer.range, offer.tag)).cloned(),
        );
        offer.grant_count += 1;
        let is_loan = offer.grant_count <= Self::MAX_LOAN_COUNT;
        self.walked_writers.extend(offer.writer.filter(|_| is_loan));
        is_loan
    }
}
