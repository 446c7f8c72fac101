//! The mount: the rules by which it grants TTLs, releases locks and loses its lease.

use super::kernel::{self, Reply, Request, Step, Thread};
use super::{Item, Rule, Rules, State, Ttl, Value};

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Lease {
    #[default]
    Valid,
    /// Three quarters have passed, and the mount answers nothing.
    Stopped,
    /// The TTLs that the kernel had stored by then have ended.
    Expiring,
    Fenced,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Mount {
    lease: Lease,
    /// The mount has the name's lock, and has granted an entry TTL under it.
    is_name_cached: bool,
    /// It has released such a lock, and the dentry may still have that TTL.
    is_expiry_due: bool,
    /// The mount finds this out when it next reads the inode, before it answers a GETATTR.
    pub is_mode_outdated: bool,
    /// Another node has renamed the child. The mount learns that from the announcement, or assumes it after a fence.
    pub is_dentry_outdated: bool,
}

/// Returns the name to which an unapplied reply of `thread` refers.
fn get_unconfirmed_name(thread: &Thread) -> Option<Value> {
    match thread.step {
        Step::Answered(Request::Rename { old_name }, Reply::Done) => Some(old_name.get_other()),
        Step::Answered(_, Reply::Entry { .. }) | Step::Spliced { .. } => thread.name,
        _ => None,
    }
}

fn invalidate_unconfirmed_attributes(state: &mut State) {
    let has_ttl =
        |thread: &Thread| matches!(thread.step, Step::Answered(_, Reply::Attributes { has_ttl: true, .. }));
    if state.threads.iter().any(has_ttl) {
        kernel::invalidate_attributes(state);
    }
}

pub fn answer_request(state: &mut State, thread_index: usize, ttl: Ttl, rules: Rules) -> Option<()> {
    let Thread { step: Step::Requested(request), name, .. } = state.threads[thread_index] else {
        return None;
    };
    (state.mount.lease == Lease::Valid).then_some(())?;
    let (has_ttl, attributes) = (ttl == Ttl::Positive, state.get_attributes());
    let current_name = state.get_value(Item::Name);
    let reply = match request {
        Request::LookupParent => Reply::Attributes {
            attributes,
            has_ttl: has_ttl && !rules.contains(Rule::OnlyGetattrHasAttributeTtl),
        },
        Request::GetattrParent => {
            let Mount { is_expiry_due, is_mode_outdated, .. } = state.mount;
            if is_expiry_due && rules.contains(Rule::GetattrWaitsForExpiry)
                || is_mode_outdated && rules.contains(Rule::GetattrWaitsForModeRefresh)
            {
                return None;
            }
            Reply::Attributes { attributes, has_ttl: has_ttl && !is_mode_outdated }
        }
        Request::LookupChild | Request::RevalidateChild if name == Some(current_name) => {
            let has_ttl = has_ttl
                && !(state.mount.is_dentry_outdated && rules.contains(Rule::NoEntryTtlBeforeDentryMove));
            let is_renaming = state
                .threads
                .iter()
                .any(|thread| matches!(thread.step, Step::Answered(Request::Rename { .. }, Reply::Done)));
            let has_ttl = has_ttl && !(is_renaming && rules.contains(Rule::NoEntryTtlDuringLocalRename));
            state.mount.is_name_cached |= has_ttl && rules.contains(Rule::EntryTtlNeedsNameLock);
            Reply::Entry { has_ttl }
        }
        Request::Rename { old_name } if old_name == current_name => change_locally(state, Item::Name),
        Request::LookupChild | Request::RevalidateChild | Request::Rename { .. } => Reply::Absent,
        Request::ChangeTime => {
            if rules.contains(Rule::InvalidateBeforeLocalChange) {
                invalidate_unconfirmed_attributes(state);
            }
            change_locally(state, Item::Time)
        }
    };
    state.threads[thread_index].step = Step::Answered(request, reply);
    Some(())
}

fn change_locally(state: &mut State, item: Item) -> Reply {
    state.change_value(item);
    state.is_change_pending[item as usize] = true;
    Reply::Done
}

/// Releases or downgrades the lock of `item` at once, for another node. That node needs no release after a fence.
pub fn release_lock(state: &mut State, item: Item, rules: Rules) -> Option<()> {
    match (state.mount.lease, item) {
        (Lease::Stopped | Lease::Expiring, _) => return None,
        (Lease::Fenced, _) => {}
        (Lease::Valid, Item::Name) => release_name(state, rules),
        (Lease::Valid, _) if rules.contains(Rule::InvalidateBeforeAttributeRelease) => {
            kernel::invalidate_attributes(state);
        }
        (Lease::Valid, _) => {}
    }
    state.is_change_pending[item as usize] = false;
    Some(())
}

fn release_name(state: &mut State, rules: Rules) {
    if std::mem::take(&mut state.mount.is_name_cached) {
        state.mount.is_expiry_due = true;
        if rules.contains(Rule::InvalidateParentAtNameRelease) {
            kernel::invalidate_attributes(state);
        }
    }
}

/// Sends `EXPIRE_ONLY`, or finds that one TTL has passed.
pub fn expire_released_name(state: &mut State, rules: Rules) -> Option<()> {
    let is_unconfirmed = state.threads.iter().any(|thread| get_unconfirmed_name(thread).is_some());
    (state.mount.is_expiry_due && !(is_unconfirmed && rules.contains(Rule::WaitForNameReplies)))
        .then_some(())?;
    (kernel::is_rwsem_free(state) || !state.kernel.has_entry_ttl).then_some(())?;
    (state.kernel.has_entry_ttl, state.mount.is_expiry_due) = (false, false);
    Some(())
}

/// The mount's own lookup of the child's current name.
pub fn move_dentry(state: &mut State, rules: Rules) -> Option<()> {
    let name = state.get_value(Item::Name);
    let has_older_reply =
        state.threads.iter().any(|thread| get_unconfirmed_name(thread) == Some(name.get_other()));
    (!(has_older_reply && rules.contains(Rule::DentryMoveWaitsForOlderNameReplies))).then_some(())?;
    (state.mount.lease == Lease::Valid && !state.threads.iter().any(Thread::holds_exclusive_rwsem))
        .then_some(())?;
    std::mem::take(&mut state.mount.is_dentry_outdated).then_some(())?;
    (state.kernel.dentry_name, state.kernel.has_entry_ttl) = (Some(name), false);
    Some(())
}

/// The last of the mount's own `statx` calls, whose reply the kernel stores.
pub fn refresh_mode(state: &mut State) -> Option<()> {
    (state.mount.lease == Lease::Valid && std::mem::take(&mut state.mount.is_mode_outdated)).then_some(())?;
    kernel::store_attributes(state, state.get_attributes(), false);
    Some(())
}

pub fn advance_lease(state: &mut State, rules: Rules) -> Option<()> {
    state.mount.lease = match state.mount.lease {
        Lease::Valid => {
            if rules.contains(Rule::InvalidateBeforeLeaseExpiry) {
                invalidate_unconfirmed_attributes(state);
            }
            Lease::Stopped
        }
        Lease::Stopped => (!state.kernel.has_attribute_ttl).then_some(Lease::Expiring)?,
        Lease::Expiring => Lease::Fenced,
        Lease::Fenced => {
            if rules.contains(Rule::FenceReleasesNames) {
                release_name(state, rules);
            }
            state.mount.is_name_cached = false;
            Lease::Valid
        }
    };
    Some(())
}
