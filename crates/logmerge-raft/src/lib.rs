//! Replicated state machine with a restart rule that tolerates old disks.
