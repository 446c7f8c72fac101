//! The locks that the client holds, and what restricts their use and their release.

mod cache;
mod delays;
mod early_release;
mod recent_uses;
mod revocations;
mod table;
mod time_slices;
mod unpublished;
mod view;
mod writer_probes;

pub(crate) use self::cache::LockCache;
pub(crate) use self::delays::{PeriodDelays, RevocationDelays};
pub(crate) use self::revocations::{PendingRevocation, RevocationPhase};
pub(crate) use self::table::{Locks, RELEASE_STEPS_PER_RANGE};
pub(crate) use self::view::{IdleLock, LockView};
pub(crate) use self::writer_probes::{PendingProbe, WriterProbes};
