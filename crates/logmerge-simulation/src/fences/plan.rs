//! The faults of one episode.

use rand::prelude::*;

use super::programs::Protocol;
use crate::Random;
use crate::options::choose_value;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Cut {
    Isolation,
    Pause,
    /// The client's requests arrive for a while, so that a commit applies without its knowledge.
    LostReplies,
    /// An isolation, and `clients evict`.
    Eviction,
    /// The client reaches only one server, which must tunnel its connections.
    AllServersButOne,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SecondFault {
    FailoverBeforeRejoin,
    FailoverDuringReplay,
    CutDuringReplay,
    CrashDuringReplay,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LockUse {
    /// The first uid holds a file lock.
    Held,
    /// The other client also takes that lock during the cut, and releases it.
    Taken,
    /// The same, but the first uid has unlocked it before the cut.
    HandedOver,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Plan {
    pub protocol: Protocol,
    pub cut: Cut,
    pub second_fault: Option<SecondFault>,
    pub lock_use: Option<LockUse>,
    pub has_remote_changes: bool,
}

impl Plan {
    pub fn generate(random: &mut Random) -> Self {
        use SecondFault::*;
        let cuts = [Cut::Isolation, Cut::Pause, Cut::LostReplies];
        let rare_cuts = [Cut::Eviction, Cut::AllServersButOne];
        let cuts: &[_] = if random.random_bool(0.8) { &cuts } else { &rare_cuts };
        let cut = choose_value(random, cuts);
        let second_faults =
            [FailoverBeforeRejoin, FailoverDuringReplay, CutDuringReplay, CutDuringReplay, CrashDuringReplay];
        let has_fence = cut != Cut::AllServersButOne;
        Self {
            protocol: choose_value(random, &Protocol::CHOICES),
            cut,
            second_fault: (has_fence && random.random()).then(|| choose_value(random, &second_faults)),
            lock_use: (has_fence && random.random_bool(0.3))
                .then(|| choose_value(random, &[LockUse::Held, LockUse::Taken, LockUse::HandedOver])),
            has_remote_changes: random.random_bool(0.75),
        }
    }

    /// Whether the client has the lock when it is cut off.
    pub fn holds_lock(self) -> bool {
        matches!(self.lock_use, Some(LockUse::Held | LockUse::Taken))
    }

    /// A new leader does not know whether its predecessor granted the lock to another client.
    pub fn may_lose_lock(self) -> bool {
        let has_failover = matches!(
            self.second_fault,
            Some(SecondFault::FailoverBeforeRejoin | SecondFault::FailoverDuringReplay)
        );
        self.lock_use == Some(LockUse::Taken) || self.holds_lock() && has_failover
    }
}
