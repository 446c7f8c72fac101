//! The clients that hold one key.
//!
//! Compatible modes are equal, so all holders of a key have one mode, and a conflict check takes constant time however
//! many they are.

use logmerge_format::ClientId;
use logmerge_rpc::messages::LockMode;
use smallvec::SmallVec;

const GENERATION_BITS: u32 = 24;

/// A client id and, in the low bits, a generation that changes whenever all locks of that client are dropped.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct HolderId(u64);

impl HolderId {
    pub fn new(client_id: ClientId, generation: u64) -> Self {
        assert!(
            client_id.0.leading_zeros() >= GENERATION_BITS,
            "client id is too large (client_id={client_id})"
        );
        Self((client_id.0 << GENERATION_BITS) | (generation % (1 << GENERATION_BITS)))
    }

    pub fn client_id(self) -> ClientId {
        ClientId(self.0 >> GENERATION_BITS)
    }
}

#[derive(Clone, Default, PartialEq)]
pub(super) struct HolderSet {
    /// `None` exactly if `holder_ids` is empty.
    pub mode: Option<LockMode>,
    /// Reset to 0 when the mode stops being `Shared`.
    pub tag: u64,
    /// Sorted, with at most one for each client.
    holder_ids: SmallVec<[HolderId; 2]>,
}

impl HolderSet {
    /// The holders, other than `client_id`, whose mode conflicts with `mode`.
    pub fn iter_conflicts(&self, client_id: ClientId, mode: LockMode) -> impl Iterator<Item = ClientId> {
        let is_compatible = self.mode.is_some_and(|held| held.is_compatible(mode));
        let holder_ids = if is_compatible { &[] } else { &self.holder_ids[..] };
        holder_ids.iter().map(|id| id.client_id()).filter(move |id| *id != client_id)
    }

    pub fn count_holders(&self) -> usize {
        self.holder_ids.len()
    }

    fn find_client(&self, holder_id: HolderId) -> Result<usize, usize> {
        self.holder_ids.binary_search_by_key(&holder_id.client_id(), |id| id.client_id())
    }

    pub fn get_mode(&self, holder_id: HolderId) -> Option<LockMode> {
        self.mode
            .filter(|_| self.find_client(holder_id).is_ok_and(|index| self.holder_ids[index] == holder_id))
    }

    pub fn set_mode(&mut self, holder_id: HolderId, mode: Option<LockMode>) {
        let client_id = holder_id.client_id();
        let conflict = mode.and_then(|mode| self.iter_conflicts(client_id, mode).next());
        assert_eq!(conflict, None, "conflicting lock (client_id={client_id}, mode={mode:?})");
        match (self.find_client(holder_id), mode) {
            (Ok(index), None) => drop(self.holder_ids.remove(index)),
            (Ok(index), Some(_)) => self.holder_ids[index] = holder_id,
            (Err(index), Some(_)) => self.holder_ids.insert(index, holder_id),
            (Err(_), None) => {}
        }
        self.update_mode(mode.or(self.mode));
    }

    pub fn retain_holders(&mut self, predicate: impl Fn(HolderId) -> bool) {
        self.holder_ids.retain(|id| predicate(*id));
        self.update_mode(self.mode);
    }

    fn update_mode(&mut self, mode: Option<LockMode>) {
        self.mode = mode.filter(|_| !self.holder_ids.is_empty());
        if self.mode != Some(LockMode::Shared) {
            self.tag = 0;
        }
    }
}
