//! What a holder releases beyond the required range of a revocation: the idle locks in the requester's [`Footprint`].
//! Nothing here affects correctness, since `IdleLock` guards every offer.

use logmerge_format::{ClientId, EntryValue, InodeGroup, InodeNumber, Key, KeyFields, KeyKind, KeyRange};
use logmerge_rpc::messages::{
    Footprint, Likelihood, LockMode, MAX_PREFETCHED_INODES, MAX_SMALL_DIRECTORY_ENTRIES, PrefetchSource,
    Revocation, list_few_subdirectories,
};
use logmerge_runtime::HashSet;

use super::predictor::Offers;
use super::regions::REGION_INODE_COUNT;
use crate::items::Changes;
use crate::keys::{BLOCK_INODE_COUNT, get_retained_mode, get_spanned_inodes};
use crate::locks::{IdleLock, LockView};

/// The newest entries of a new directory that are offered with its name.
const NEWEST_ENTRY_COUNT: usize = 2;
/// Consecutive revocations of single names, by one client in one directory, at which further such names are offered.
const CONSECUTIVE_NAME_THRESHOLD: u32 = 8;
const MAX_OFFERED_NAMES: usize = 64;

#[derive(Default)]
pub(super) struct OfferHistory {
    /// For this period and the previous one: the names of large directories that were desired while this client wrote there.
    busy_ranges: [HashSet<KeyRange>; 2],
    /// The directory and the requester of the last revoked single name, and how often in succession they were these.
    consecutive_revocations: ((InodeNumber, ClientId), u32),
}

impl OfferHistory {
    pub fn start_period(&mut self) {
        self.busy_ranges[1] = std::mem::take(&mut self.busy_ranges[0]);
    }

    /// Returns the number of consecutive revocations by `requester` in `directory`.
    fn record_single_name_revocation(&mut self, directory: InodeNumber, requester: ClientId) -> u32 {
        let (last, count) = &mut self.consecutive_revocations;
        let is_same = std::mem::replace(last, (directory, requester)) == (directory, requester);
        *count = if is_same { count.saturating_add(1) } else { 1 };
        *count
    }
}

struct OfferBuilder<'a> {
    view: LockView<'a>,
    history: &'a mut OfferHistory,
    required: &'a KeyRange,
    /// The requester only reads, and gets the items of the offers.
    is_for_reader: bool,
    /// The requester lists what it gets, and so may remove whole trees.
    is_recursive: bool,
    offers: Vec<IdleLock>,
    walked_directory: Option<InodeNumber>,
}

impl PrefetchSource for OfferBuilder<'_> {
    /// What cannot be offered exclusively is offered shared, and of a directory in use only the attributes.
    fn take_range(&mut self, range: &KeyRange, mode: LockMode) -> Vec<EntryValue> {
        let Some(KeyFields { inode, kind, .. }) = range.start.parse_fields() else { return Vec::new() };
        let entries = self.view.list_cached_entries(inode, range, MAX_PREFETCHED_INODES);
        let is_offered = (entries.len() <= MAX_SMALL_DIRECTORY_ENTRIES || !self.keeps_names(inode, range))
            && (mode == LockMode::Exclusive && self.try_exclusive_offer(inode, range)
                || self.try_offer(range, if mode == LockMode::Exclusive { LockMode::Shared } else { mode }));
        if is_offered {
            return entries.into_iter().map(|(_, entry)| entry).collect();
        }
        if kind == KeyKind::Inode {
            self.try_offer(&KeyRange::for_attributes(inode), LockMode::Shared);
        }
        Vec::new()
    }

    fn list_entries(&mut self, directory: InodeNumber, limit: usize) -> Vec<(Key, EntryValue)> {
        self.view.list_cached_entries(directory, &KeyRange::for_directory(directory), limit)
    }

    fn has_other_users(&mut self, directory: InodeNumber) -> bool {
        !self.view.locks.held().is_held(&KeyRange::for_attributes(directory), LockMode::Exclusive)
    }
}

impl OfferBuilder<'_> {
    /// Returns whether this client will hold nothing in `range` that conflicts with `mode`.
    fn try_offer(&mut self, range: &KeyRange, mode: LockMode) -> bool {
        let (view, retained) = (self.view, get_retained_mode(mode));
        // The first offer is the one that the requester needs next, so its contents are sent in any case.
        let is_first = self.offers.is_empty() && view.locks.held().get_mode(&range.start).is_some();
        if !is_first && !view.locks.held().exceeds_mode(range, retained) {
            return true;
        }
        let check = if self.is_for_reader { LockView::check_transferable } else { LockView::check_idle };
        check(&view, range.clone(), mode).map(|lock| self.offers.push(lock)).is_ok()
    }

    /// Like `try_offer`, but the names of the subdirectories of `directory` that this client has used recently are offered shared.
    /// Others walk through those too, and the requester probably changes only the names beside them.
    fn try_exclusive_offer(&mut self, directory: InodeNumber, range: &KeyRange) -> bool {
        let is_guess = !self.is_recursive
            && !range.is_single_name()
            && range.overlaps(&KeyRange::for_kind(directory, KeyKind::DirectoryEntry));
        let mut walked = if is_guess { list_few_subdirectories(self, directory) } else { Vec::new() };
        walked.retain(|(name, entry)| {
            let child = InodeNumber(entry.inode);
            range.contains(name) && self.view.locks.recent_uses().is_recently_used(child..=child)
        });
        let (offer_count, mut start) = (self.offers.len(), range.start.clone());
        let mut parts = Vec::new();
        for name in walked.into_iter().map(|(name, _)| KeyRange::for_key(name)) {
            let preceding =
                KeyRange::new(std::mem::replace(&mut start, name.end.clone()), name.start.clone());
            parts.extend([(preceding, LockMode::Exclusive), (name, LockMode::Shared)]);
        }
        parts.push((KeyRange::new(start, range.end.clone()), LockMode::Exclusive));
        let is_offered = parts.iter().all(|(part, mode)| part.is_empty() || self.try_offer(part, *mode));
        self.offers.truncate(if is_offered { usize::MAX } else { offer_count });
        is_offered
    }

    /// A client that keeps writing in a large directory offers it once, since it would have to take it back each time.
    fn keeps_names(&mut self, directory: InodeNumber, range: &KeyRange) -> bool {
        let [current, previous] = &mut self.history.busy_ranges;
        let is_required = !self.required.is_single_name() && self.required.overlaps(range);
        !is_required & self.view.locks.recent_uses().is_recently_written(directory..=directory)
            && self.view.locks.held().exceeds_mode(
                &KeyRange::for_kind(directory, KeyKind::DirectoryEntry)
                    .intersect(range)
                    .unwrap_or(range.clone()),
                Some(LockMode::Shared),
            )
            && (!current.insert(range.clone()) || previous.contains(range))
    }

    fn add_name_offers(&mut self, directory: InodeNumber, revocation: &Revocation) {
        let &Revocation { ref required, ref desired, retained, requester, prefetch, .. } = revocation;
        let names = KeyRange::for_kind(directory, KeyKind::DirectoryEntry);
        let (names, adjacent_mode) =
            (names.intersect(desired).unwrap_or(names), self.view.locks.held().get_mode(&required.end));
        if let Some(requester) = requester {
            let cached = self.view.items.get(&Changes::new(), &required.start, self.view.tick);
            let mut footprint = prefetch.select_footprint(!matches!(cached, Some(None)));
            let (entry, usage) = (self.view.get_cached_entry(&required.start), self.view.locks.recent_uses());
            let child = entry.map(|entry| InodeNumber(entry.inode));
            let subdirectory = child.filter(|_| entry.is_some_and(|entry| entry.is_directory()));
            // Names that are held one by one belong to a directory with several writers.
            footprint.siblings.take_if(|_| adjacent_mode.is_none() && !footprint.is_recursive);
            let is_change = retained.is_none()
                || match footprint.change {
                    Likelihood::High => true,
                    _ if subdirectory.is_some() => false,
                    _ if footprint.siblings == Some(LockMode::Exclusive) => true,
                    // In doubt, this client keeps a shared lock on what it has used recently.
                    Likelihood::Medium => child.is_some_and(|child| !usage.is_recently_used(child..=child)),
                    Likelihood::Low => false,
                };
            // Every walker would get all names of the directory, and the next `mkdir` would revoke them all.
            footprint.siblings.take_if(|_| {
                subdirectory.is_some()
                    && !footprint.is_recursive
                    && usage.is_recently_written(directory..=directory)
            });
            let mode = if is_change { LockMode::Exclusive } else { LockMode::Shared };
            footprint.follow_name(self, directory, desired, entry, mode);
            if is_change && retained.is_some() {
                self.try_offer(required, mode);
            }
            if let Some(subdirectory) = subdirectory.filter(|_| !is_change) {
                self.prepare_walk(subdirectory, footprint);
            }
            if adjacent_mode.is_none()
                && let Some(child) = child
                && self.history.record_single_name_revocation(directory, requester)
                    >= CONSECUTIVE_NAME_THRESHOLD
            {
                self.add_single_name_offers(
                    &KeyRange::new(required.end.clone(), KeyRange::for_directory(directory).end),
                    child.group(),
                    mode,
                );
            }
        }
        // A reader that kept the rest of a directory would get a revocation for every name that changes in it.
        // Names that it holds one by one conflict with nobody, and stay.
        let is_offered = |range| {
            self.offers
                .iter()
                .any(|offer| offer.mode() == LockMode::Exclusive && offer.range().contains_range(range))
        };
        if adjacent_mode == Some(LockMode::Shared)
            && (retained.is_none() || is_offered(required))
            && !is_offered(&KeyRange::for_key(required.end.clone()))
        {
            self.try_exclusive_offer(directory, &names);
        }
    }

    /// The requester looks up a name in `directory` next. If it waits for a commit in any case, it gets the newest ones.
    fn prepare_walk(&mut self, directory: InodeNumber, footprint: Footprint) {
        self.walked_directory = Some(directory);
        if footprint.children.is_none() && self.view.items.has_uncommitted_changes(self.required) {
            let range = KeyRange::for_directory(directory);
            let mut entries = self.view.list_cached_entries(directory, &range, MAX_SMALL_DIRECTORY_ENTRIES);
            entries.retain(|(name, _)| {
                self.view.check_transferable(KeyRange::for_key(name.clone()), LockMode::Shared).is_ok()
                    || !self.view.items.has_open_change(name)
            });
            entries.sort_unstable_by_key(|(_, entry)| entry.inode);
            for (name, _) in entries.into_iter().rev().take(NEWEST_ENTRY_COUNT) {
                self.add_entry_offers(&KeyRange::for_key(name), LockMode::Shared);
            }
        }
    }

    fn add_entry_offers(&mut self, name: &KeyRange, mode: LockMode) {
        let entries = self.take_range(name, mode);
        Footprint::default().follow_entries(self, entries, mode);
    }

    /// Those of `names` that this client holds one by one, and whose inodes are in `group` and so have one creator.
    fn add_single_name_offers(&mut self, names: &KeyRange, group: InodeGroup, mode: LockMode) {
        let held =
            self.view.locks.held().iter_held(names).take(MAX_PREFETCHED_INODES).filter(|(name, held)| {
                !held.is_compatible(mode)
                    && name.is_single_name()
                    && self
                        .view
                        .get_cached_entry(&name.start)
                        .is_some_and(|entry| InodeNumber(entry.inode).group() == group)
            });
        for (name, _) in Vec::from_iter(held.take(MAX_OFFERED_NAMES)) {
            self.add_entry_offers(&name, mode);
        }
    }

    fn add_listing_offers(&mut self, directory: InodeNumber, revocation: &Revocation) {
        let footprint = revocation.prefetch.select_footprint(true);
        if let Some(mode) = footprint.siblings {
            self.try_offer(&KeyRange::for_directory(directory), mode);
            let entries =
                self.view.list_cached_entries(directory, &revocation.required, MAX_PREFETCHED_INODES);
            footprint.follow_entries(self, entries.into_iter().map(|(_, entry)| entry).collect(), mode);
        }
    }

    fn add_inode_offers(&mut self, required_inode: InodeNumber, revocation: &Revocation) {
        let (desired, footprint) = (&revocation.desired, revocation.prefetch.select_footprint(true));
        let is_change = revocation.retained.is_none() || footprint.change == Likelihood::High;
        let mode = if is_change { LockMode::Exclusive } else { LockMode::Shared };
        if !self.view.is_cached_directory(required_inode) {
            self.try_offer(&KeyRange::for_inodes(required_inode, required_inode), mode);
        } else if revocation.requester.is_some() && !is_change {
            footprint.follow_directory(self, required_inode);
        }
        // A scan desires whole groups, also where it reads one key.
        let is_scan = footprint.siblings.is_none() && *desired == KeyRange::for_group(required_inode.group());
        let bounds = KeyRange::for_aligned_inodes(
            required_inode,
            if is_scan { BLOCK_INODE_COUNT } else { REGION_INODE_COUNT },
        );
        let (first, last) =
            get_spanned_inodes(&bounds.intersect(desired).unwrap_or(desired.clone())).into_inner();
        let (view, retained) = (self.view, get_retained_mode(mode));
        let is_idle = |inode| match mode {
            _ if footprint.siblings.is_some() && !view.is_cached_directory(inode) => true,
            LockMode::Shared => !view.locks.recent_uses().is_recently_written(inode..=inode),
            _ => !view.locks.recent_uses().is_recently_used(inode..=inode),
        };
        let locks = (first.0..=last.0)
            .map(InodeNumber)
            .filter(|&inode| inode != required_inode && is_idle(inode))
            .filter_map(|inode| KeyRange::for_inodes(inode, inode).intersect(desired))
            .filter(|range| view.locks.held().exceeds_mode(range, retained))
            .filter_map(|range| view.check_idle(range, mode).ok())
            .collect();
        self.offers.extend(IdleLock::join(locks));
    }
}

impl OfferHistory {
    /// Chooses what to release together with the required range of `revocation`.
    pub(super) fn choose_offers(&mut self, view: LockView<'_>, revocation: &Revocation) -> Offers {
        let Revocation { required, requester, .. } = revocation;
        let mut builder = OfferBuilder {
            view,
            history: self,
            required,
            is_for_reader: requester.is_some() && revocation.retained == Some(LockMode::Shared),
            is_recursive: revocation.prefetch.select_footprint(true).has_listing(),
            offers: Vec::new(),
            walked_directory: None,
        };
        match required.start.parse_fields() {
            Some(fields) if required.is_single_name() => builder.add_name_offers(fields.inode, revocation),
            Some(KeyFields { inode, kind: KeyKind::DirectoryEntry, .. }) if requester.is_some() => {
                builder.add_listing_offers(inode, revocation)
            }
            Some(KeyFields { inode, kind: KeyKind::Inode, .. }) => {
                builder.add_inode_offers(inode, revocation)
            }
            Some(KeyFields { inode, kind: KeyKind::DirectoryTime, .. }) if requester.is_some() => {
                let footprint = revocation.prefetch.present.filter(|footprint| footprint.children.is_some());
                footprint.inspect(|footprint| footprint.follow_directory(&mut builder, inode));
            }
            _ => {}
        }
        Offers {
            transferred: builder.offers,
            released: Vec::new(),
            walked_directory: builder.walked_directory,
        }
    }
}
