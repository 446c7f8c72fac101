//! The transfers of recent releases, which grants pass on so that their clients read no store.
//!
//! A transfer's contents were committed and current when its client released them. An item changes only under a
//! writable lock. So the contents stay current if no client held such a lock after that release, and none has been
//! granted or reported since. The caller checks the first and reports the others through `invalidate_range`.

use std::time::Duration;

use logmerge_format::{ClientId, Key, KeyRange};
use logmerge_rpc::messages::{ItemRange, LockMode, Transfer};
use logmerge_runtime::HashMap;
use rangemap::RangeMap;

use super::holders::to_std_range;

const MAX_GENERATION_BYTES: usize = 64 << 20;

fn compute_size(transfer: &Transfer) -> usize {
    size_of::<Transfer>() + transfer.contents.iter().map(ItemRange::size_bytes).sum::<usize>()
}

struct Offer {
    offer_number: u64,
    requester: ClientId,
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
        if self.0[0].size_bytes > MAX_GENERATION_BYTES {
            self.start_generation(self.0[0].started_at);
        }
        let generation = &mut self.0[0];
        for transfer in &transfers {
            generation.size_bytes += compute_size(transfer);
            generation.current_ranges.insert(to_std_range(&transfer.range), offer_number);
        }
        generation.offers.insert(required, Offer { offer_number, requester, transfers });
    }

    /// Appends the current transfers that go with a lock on `required`. The shared ones stay for other
    /// clients, without their file data.
    pub fn take_transfers(&mut self, client_id: ClientId, required: &KeyRange, output: &mut Vec<Transfer>) {
        for generation in &mut self.0 {
            let Some((required, mut offer)) = generation.offers.remove_entry(required) else { continue };
            offer.transfers.retain(|transfer| generation.is_current(&transfer.range, offer.offer_number));
            if offer.requester == client_id {
                output.extend(offer.transfers.extract_if(.., |transfer| transfer.mode != LockMode::Shared));
            }
            output
                .extend(offer.transfers.iter().filter(|transfer| transfer.mode == LockMode::Shared).cloned());
            for transfer in &mut offer.transfers {
                let data = transfer.contents.extract_if(.., |contents| !contents.keys.is_lock_range());
                generation.size_bytes -= data.map(|contents| contents.size_bytes()).sum::<usize>();
            }
            if !offer.transfers.is_empty() {
                generation.offers.insert(required, offer);
            }
            return;
        }
    }

    pub fn invalidate_range(&mut self, range: &KeyRange) {
        for generation in &mut self.0 {
            generation.current_ranges.remove(to_std_range(range));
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
