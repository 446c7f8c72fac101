//! The locks that the client holds: how they are requested, granted, revoked and released.

mod cache;
mod deadlines;
mod early_release;
mod footprints;
mod grant;
mod loans;
mod misses;
mod name_prefixes;
mod offers;
mod policy;
mod release;
mod scan;
mod shared_directories;
mod transfer;
mod used_inodes;
mod volatile;

pub(crate) use cache::LockCache;
pub(crate) use deadlines::RevocationDelays;
pub(crate) use early_release::EarlyReleases;
pub(crate) use loans::Loans;
pub(crate) use offers::OfferHistory;
pub(crate) use policy::{LockUsage, get_view_bounds};
pub(crate) use release::PendingRevocation;
pub(crate) use scan::ScanLocks;
pub(crate) use shared_directories::{PendingProbe, run_writer_probes};
pub(crate) use volatile::VolatileLocks;
