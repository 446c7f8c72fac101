//! The transfers of recent releases, which grants pass on so that their clients read no store.
//!
//! A transfer's contents were committed and current when its client released them. An item changes only under a
//! writable lock. So the contents stay current if no client held such a lock after that release, and none has been
//! granted or reported since. The caller checks the first and reports the others through `invalidate_range`.

use std::time::Duration;

use logmerge_format::{ClientId, Key, KeyKind, KeyRange};
use logmerge_rpc::messages::{ItemRange, LockMode, Transfer};
use logmerge_runtime::HashMap;
use rangemap::RangeMap;

use super::holders::to_std_range;

const MAX_GENERATION_BYTES: usize = 64 << 20;
/// The first this many grants of an offer are loans.
const MAX_LOAN_COUNT: u64 = 8;

fn compute_size(transfer: &Transfer) -> usize {
    size_of::<Transfer>() + transfer.contents.iter().map(ItemRange::size_bytes).sum::<usize>()
}

struct Offer {
    offer_number: u64,
    requester: ClientId,
    grant_count: u64,
    transfers: Vec<Transfer>,
}

#[derive(Default)]
struct Generation {
    /// By the required range of the revocation.
    offers: HashMap<KeyRange, Offer>,
    /// The number of the offer that has the current contents of each range.
    current_ranges: RangeMap<Key, u64>,
    size_bytes: usize,
    started_at: Duration,
}

impl Generation {
    fn is_current(&self, range: &KeyRange, offer_number: u64) -> bool {
        let current = self.current_ranges.get_key_value(&range.start);
        current.is_some_and(|(current, number)| current.end >= range.end && *number == offer_number)
    }
}

/// The newer generation is first.
#[derive(Default)]
pub(super) struct TransferCache([Generation; 2]);

impl TransferCache {
    /// `offer_number` is unique.
    pub fn insert_offer(
        &mut self,
        required: KeyRange,
        offer_number: u64,
        requester: ClientId,
        transfers: Vec<Transfer>,
    ) {
        self.store_offer(required, Offer { offer_number, requester, grant_count: 0, transfers });
    }

    fn store_offer(&mut self, required: KeyRange, offer: Offer) {
        if self.0[0].size_bytes + self.0[0].current_ranges.len() * 2 * size_of::<KeyRange>()
            > MAX_GENERATION_BYTES
        {
            self.start_generation(self.0[0].started_at);
        }
        let generation = &mut self.0[0];
        for transfer in &offer.transfers {
            generation.size_bytes += compute_size(transfer);
            if !generation.is_current(&transfer.range, offer.offer_number) {
                generation.current_ranges.insert(to_std_range(&transfer.range), offer.offer_number);
            }
        }
        generation.offers.insert(required, offer);
    }

    /// Appends the current transfers that go with a lock on `required`, and returns whether they are a loan. The
    /// shared ones stay for other clients, without their file data.
    pub fn take_transfers(
        &mut self,
        client_id: ClientId,
        required: &KeyRange,
        output: &mut Vec<Transfer>,
    ) -> bool {
        let removed = self
            .0
            .iter_mut()
            .find_map(|generation| Some((generation.offers.remove_entry(required)?, generation)));
        let Some(((required, mut offer), generation)) = removed else { return false };
        generation.size_bytes -= offer.transfers.iter().map(compute_size).sum::<usize>();
        offer.transfers.retain(|transfer| generation.is_current(&transfer.range, offer.offer_number));
        if offer.requester == client_id {
            output.extend(offer.transfers.extract_if(.., |transfer| transfer.mode != LockMode::Shared));
        }
        for transfer in offer.transfers.iter_mut().filter(|transfer| transfer.mode == LockMode::Shared) {
            output.push(transfer.clone());
            transfer.contents.retain(|contents| contents.keys.start.kind() != Some(KeyKind::Data));
        }
        offer.grant_count += 1;
        let is_loan = offer.grant_count <= MAX_LOAN_COUNT;
        if !offer.transfers.is_empty() {
            self.store_offer(required, offer);
        }
        is_loan
    }

    pub fn invalidate_range(&mut self, range: &KeyRange) {
        let range = to_std_range(range);
        for generation in self.0.iter_mut().filter(|generation| generation.current_ranges.overlaps(&range)) {
            generation.current_ranges.remove(range.clone());
        }
    }

    pub fn remove_expired(&mut self, now: Duration, lifetime: Duration) {
        if now >= self.0[0].started_at + lifetime / 2 {
            self.start_generation(now);
        }
    }

    fn start_generation(&mut self, started_at: Duration) {
        self.0[1] = std::mem::replace(&mut self.0[0], Generation { started_at, ..Generation::default() });
    }
}
