//! The clients that hold one key, as a sparse bitmap of slots.
//!
//! Compatible modes are equal, so all holders of a key have one mode. A client gets a **slot** with its first lock.
//! Retiring the slot drops all its locks at once: its bits become **stale**, and every reader ignores them.

use std::collections::BTreeSet;

use logmerge_format::ClientId;
use logmerge_rpc::messages::LockMode;
use smallvec::SmallVec;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Slot(u32);

impl Slot {
    fn to_word(self) -> Word {
        Word { index: self.0 / u32::BITS, bits: 1 << (self.0 % u32::BITS) }
    }
}

#[derive(Clone, Copy, PartialEq)]
struct Word {
    index: u32,
    bits: u32,
}

#[derive(Default)]
pub(super) struct Slots {
    client_ids: Vec<ClientId>,
    /// By word index, the slots that are allocated and not retired.
    live_bits: Vec<u32>,
    free_slots: BTreeSet<Slot>,
}

impl Slots {
    pub fn allocate_slot(&mut self, client_id: ClientId) -> Slot {
        let slot = self.free_slots.pop_first().unwrap_or_else(|| {
            self.client_ids.push(client_id);
            self.live_bits.resize(self.client_ids.len().div_ceil(u32::BITS as usize), 0);
            Slot(self.client_ids.len() as u32 - 1)
        });
        self.client_ids[slot.0 as usize] = client_id;
        self.live_bits[slot.to_word().index as usize] |= slot.to_word().bits;
        slot
    }

    /// Returns a copy in which only `slots` are live.
    pub fn select_slots(&self, slots: impl Iterator<Item = Slot>) -> Self {
        let mut live_bits = vec![0; self.live_bits.len()];
        slots.map(Slot::to_word).for_each(|word| live_bits[word.index as usize] |= word.bits);
        Self { client_ids: self.client_ids.clone(), live_bits, free_slots: BTreeSet::new() }
    }

    pub fn retire_slot(&mut self, slot: Slot) {
        self.live_bits[slot.to_word().index as usize] &= !slot.to_word().bits;
    }

    /// `slots` are retired, and no set has their bits.
    pub fn free_slots(&mut self, slots: impl Iterator<Item = Slot>) {
        self.free_slots.extend(slots);
    }

    fn iter_live_clients(&self, word: Word) -> impl Iterator<Item = ClientId> {
        let mut bits = word.bits & self.live_bits[word.index as usize];
        std::iter::from_fn(move || {
            let bit_index = (bits != 0).then(|| bits.trailing_zeros())?;
            bits &= bits - 1;
            Some(self.client_ids[(word.index * u32::BITS + bit_index) as usize])
        })
    }
}

#[derive(Clone, Default, PartialEq)]
pub(super) struct HolderSet {
    /// `None` exactly if `words` is empty.
    pub mode: Option<LockMode>,
    /// Sorted, and none is zero.
    words: SmallVec<[Word; 2]>,
}

/// A set without its stale bits.
#[derive(Clone, Copy)]
pub(super) struct LiveHolders<'a> {
    pub set: &'a HolderSet,
    pub slots: &'a Slots,
}

impl LiveHolders<'_> {
    pub fn iter_clients(self) -> impl Iterator<Item = ClientId> {
        self.set.words.iter().flat_map(move |word| self.slots.iter_live_clients(*word))
    }

    /// The holders, other than `client_id`, whose mode conflicts with `mode`.
    pub fn iter_conflicts(self, client_id: ClientId, mode: LockMode) -> impl Iterator<Item = ClientId> {
        let is_compatible = self.set.mode.is_some_and(|held| held.is_compatible(mode));
        let words = if is_compatible { &[] } else { &self.set.words[..] };
        words
            .iter()
            .flat_map(move |word| self.slots.iter_live_clients(*word))
            .filter(move |id| *id != client_id)
    }
}

impl HolderSet {
    fn find_word(&self, index: u32) -> Result<usize, usize> {
        // In a large set hardly any word is missing, so this first probe saves the cache misses of a search.
        if self.words.get(index as usize).is_some_and(|word| word.index == index) {
            return Ok(index as usize);
        }
        self.words.binary_search_by_key(&index, |word| word.index)
    }

    pub fn get_mode(&self, slot: Slot) -> Option<LockMode> {
        let Word { index, bits } = slot.to_word();
        self.mode
            .filter(|_| self.find_word(index).is_ok_and(|position| self.words[position].bits & bits != 0))
    }

    pub fn set_mode(&mut self, slots: &Slots, slot: Slot, mode: Option<LockMode>) {
        if let Some(mode) = mode.filter(|mode| self.mode.is_some_and(|held| !held.is_compatible(*mode))) {
            let client_id = slots.client_ids[slot.0 as usize];
            let conflict = LiveHolders { set: self, slots }.iter_conflicts(client_id, mode).next();
            assert_eq!(conflict, None, "conflicting lock (client_id={client_id}, mode={mode:?})");
            self.words = SmallVec::new();
        }
        let word = slot.to_word();
        match (self.find_word(word.index), mode) {
            (Ok(position), None) if self.words[position] == word => drop(self.words.remove(position)),
            (Ok(position), None) => self.words[position].bits &= !word.bits,
            (Ok(position), Some(_)) => self.words[position].bits |= word.bits,
            (Err(position), Some(_)) => self.words.insert(position, word),
            (Err(_), None) => {}
        }
        self.update_mode(mode.or(self.mode));
    }

    pub fn remove_stale_bits(&mut self, slots: &Slots) {
        self.words.retain(|word| {
            word.bits &= slots.live_bits[word.index as usize];
            word.bits != 0
        });
        self.update_mode(self.mode);
    }

    fn update_mode(&mut self, mode: Option<LockMode>) {
        self.mode = mode.filter(|_| !self.words.is_empty());
    }
}
