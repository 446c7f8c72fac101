//! The transfers of releases, which grants pass on so that their clients read no store.
//!
//! A transfer's contents were committed and current when its client released them, and an item changes only under
//! a writable lock. So they are still current in two cases:
//!
//! 1. While that release is being handled, if the range can be granted. Nothing is released meanwhile.
//! 2. Later, if the range has been locked shared ever since. [`Holders::has_tag`] tells.

use foldhash::fast::FixedState;
use logmerge_format::{ClientId, KeyKind, KeyRange};
use logmerge_rpc::messages::{ItemRange, LockMode, Transfer};
use quick_cache::Weighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};

use super::holders::Holders;

const CACHE_BYTES: u64 = 32 << 20;

/// The transfers of one release.
pub(super) struct Offer {
    /// Of the revocation.
    pub required: KeyRange,
    pub requester: ClientId,
    pub transfers: Vec<Transfer>,
}

struct SharedOffer {
    tag: u64,
    grant_count: u64,
    size_bytes: usize,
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
    shared_offers: Cache<KeyRange, SharedOffer, OfferWeighter, FixedState>,
}

impl TransferCache {
    /// The first this many grants of a shared offer are loans.
    const MAX_LOAN_COUNT: u64 = 8;

    pub fn new() -> Self {
        let shared_offers =
            Cache::with(CACHE_BYTES, OfferWeighter, FixedState::default(), DefaultLifecycle::default());
        Self { current_offer: None, shared_offers }
    }

    /// Keeps the shared transfers of `offer` for later readers. `tag` is unique and not 0.
    pub fn share_offer(&mut self, offer: &Offer, tag: u64, holders: &mut Holders) {
        // One file seldom has a second reader, unlike the directories on its path.
        let has_data = |contents: &ItemRange| {
            contents.items.first().is_some_and(|item| item.0.kind() == Some(KeyKind::Data))
        };
        if offer.transfers.len() <= 2
            && offer.transfers.iter().flat_map(|transfer| &transfer.contents).any(has_data)
        {
            return;
        }
        let shared = offer
            .transfers
            .iter()
            .filter(|transfer| transfer.mode == LockMode::Shared && !transfer.contents.is_empty());
        let transfers = Vec::from_iter(shared.cloned());
        let mut size_bytes = size_of_val(&transfers[..]);
        for transfer in &transfers {
            holders.tag_shared_range(&transfer.range, tag);
            size_bytes += transfer.contents.iter().map(ItemRange::size_bytes).sum::<usize>();
        }
        if !transfers.is_empty() {
            self.shared_offers
                .insert(offer.required.clone(), SharedOffer { tag, grant_count: 0, size_bytes, transfers });
        }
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
        offer.grant_count <= Self::MAX_LOAN_COUNT
    }
}
