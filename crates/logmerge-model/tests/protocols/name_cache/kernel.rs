//! The kernel: the parent's inode, the child's dentry, `i_rwsem`, and the steps of a system call.

use super::{Attributes, Item, Rule, Rules, State, Value};

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Kernel {
    /// `None` until the first lookup of the parent.
    pub attributes: Option<Attributes>,
    pub has_attribute_ttl: bool,
    /// A directory has one dentry, which moves between names and keeps its TTL. `None` if it is unhashed.
    pub dentry_name: Option<Value>,
    pub has_entry_ttl: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Call {
    /// Checks the parent's mode, reads its time and resolves this name.
    Walk(Value),
    Rename,
    /// Changes the parent's time, as the creation of a file does.
    ChangeTime,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Request {
    LookupParent,
    GetattrParent,
    /// Holds the parent's `i_rwsem` shared.
    LookupChild,
    /// Holds no lock.
    RevalidateChild,
    Rename {
        old_name: Value,
    },
    ChangeTime,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Reply {
    Attributes { attributes: Attributes, has_ttl: bool },
    Entry { has_ttl: bool },
    Absent,
    Done,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Step {
    #[default]
    Idle,
    CheckPermission,
    ResolveName,
    Requested(Request),
    Answered(Request, Reply),
    /// A lookup has moved the dentry to its name, and has yet to store the reply's TTL.
    Spliced {
        has_ttl: bool,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Thread {
    pub step: Step,
    /// The name of a walk.
    pub name: Option<Value>,
    /// By `Item`: either value is a right answer.
    pub overlaps_change: [bool; 3],
    /// The inode's attribute version is newer than this thread's request, so the kernel discards the reply.
    is_request_outdated: bool,
}

impl Thread {
    pub fn is_walking(&self) -> bool {
        self.name.is_some()
    }

    fn get_request(&self) -> Option<Request> {
        match self.step {
            Step::Requested(request) | Step::Answered(request, _) => Some(request),
            Step::Spliced { .. } => Some(Request::LookupChild),
            _ => None,
        }
    }

    pub fn holds_exclusive_rwsem(&self) -> bool {
        matches!(self.get_request(), Some(Request::Rename { .. } | Request::ChangeTime))
    }

    fn holds_rwsem(&self) -> bool {
        self.holds_exclusive_rwsem() || self.get_request() == Some(Request::LookupChild)
    }
}

/// `EXPIRE_ONLY` needs the parent's `i_rwsem`.
pub fn is_rwsem_free(state: &State) -> bool {
    !state.threads.iter().any(Thread::holds_rwsem)
}

fn raise_attribute_version(state: &mut State) {
    for thread in &mut state.threads {
        thread.is_request_outdated |=
            matches!(thread.get_request(), Some(Request::LookupParent | Request::GetattrParent));
    }
}

/// `inval_inode`, which is lost if the kernel does not have the inode yet.
pub fn invalidate_attributes(state: &mut State) {
    if state.kernel.attributes.is_some() {
        state.kernel.has_attribute_ttl = false;
        raise_attribute_version(state);
    }
}

pub fn store_attributes(state: &mut State, attributes: Attributes, has_ttl: bool) {
    (state.kernel.attributes, state.kernel.has_attribute_ttl) = (Some(attributes), has_ttl);
    raise_attribute_version(state);
}

pub fn start_call(state: &mut State, thread_index: usize, call: Call) -> Option<()> {
    let may_change = is_rwsem_free(state) && state.kernel.attributes.is_some();
    let thread = &mut state.threads[thread_index];
    thread.step = match call {
        Call::Walk(name) => {
            (thread.name, thread.overlaps_change) = (Some(name), state.is_change_pending);
            Step::CheckPermission
        }
        _ if !may_change => return None,
        Call::Rename => Step::Requested(Request::Rename { old_name: state.kernel.dentry_name? }),
        Call::ChangeTime => Step::Requested(Request::ChangeTime),
    };
    Some(())
}

pub fn run_thread(state: &mut State, thread_index: usize, rules: Rules) -> Option<()> {
    let Thread { step, name, .. } = state.threads[thread_index];
    let next_step = match step {
        Step::Idle | Step::Requested(_) => return None,
        Step::CheckPermission => match state.kernel.attributes {
            None => Step::Requested(Request::LookupParent),
            Some(_) if !rules.contains(Rule::KernelChecksPermissions) => Step::ResolveName,
            Some(_) if !state.kernel.has_attribute_ttl => Step::Requested(Request::GetattrParent),
            Some(attributes) => check_attributes(state, thread_index, attributes),
        },
        Step::ResolveName if state.kernel.dentry_name != name => {
            (!state.threads.iter().any(Thread::holds_exclusive_rwsem)).then_some(())?;
            Step::Requested(Request::LookupChild)
        }
        Step::ResolveName if !state.kernel.has_entry_ttl => Step::Requested(Request::RevalidateChild),
        Step::ResolveName => {
            state.check_answer(thread_index, Item::Name, name?);
            Step::Idle
        }
        Step::Answered(request, reply) => apply_reply(state, thread_index, request, reply)?,
        Step::Spliced { has_ttl } => {
            state.kernel.has_entry_ttl = has_ttl;
            Step::Idle
        }
    };
    let thread = &mut state.threads[thread_index];
    match next_step {
        Step::Idle => *thread = Thread::default(),
        _ => (thread.step, thread.is_request_outdated) = (next_step, false),
    }
    Some(())
}

fn check_attributes(state: &mut State, thread_index: usize, attributes: Attributes) -> Step {
    state.check_answer(thread_index, Item::Mode, attributes.mode);
    state.check_answer(thread_index, Item::Time, attributes.time);
    // The rest of the walk uses neither, so equal states need not differ in these.
    state.threads[thread_index].overlaps_change[Item::Mode as usize..].fill(true);
    Step::ResolveName
}

/// The mount computes each reply under its locks, so only answers from the kernel's caches need a check.
fn apply_reply(state: &mut State, thread_index: usize, request: Request, reply: Reply) -> Option<Step> {
    let Thread { name, is_request_outdated, .. } = state.threads[thread_index];
    match (request, reply) {
        (_, Reply::Attributes { attributes, has_ttl }) => {
            if !is_request_outdated {
                store_attributes(state, attributes, has_ttl);
            }
            if request == Request::LookupParent {
                return Some(Step::CheckPermission);
            }
            // `stat` reports the reply, but a permission check reads the inode, even after a discard.
            let mode = state.kernel.attributes?.mode;
            return Some(check_attributes(state, thread_index, Attributes { mode, ..attributes }));
        }
        (Request::LookupChild, Reply::Entry { has_ttl }) => {
            state.kernel.dentry_name = name;
            return Some(Step::Spliced { has_ttl });
        }
        (_, Reply::Entry { has_ttl }) => state.kernel.has_entry_ttl = has_ttl,
        (Request::RevalidateChild, Reply::Absent) => state.kernel.dentry_name = None,
        (_, Reply::Absent) => {}
        (Request::Rename { old_name }, Reply::Done) => {
            state.kernel.dentry_name = Some(old_name.get_other());
            state.is_change_pending[Item::Name as usize] = false;
        }
        (_, Reply::Done) => {
            // This ends the TTL, but does not raise the attribute version.
            state.kernel.has_attribute_ttl = false;
            state.is_change_pending[Item::Time as usize] = false;
        }
    }
    Some(Step::Idle)
}
