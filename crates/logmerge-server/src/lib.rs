//! Replicated state, locks, leases, admission and merge scheduling.
