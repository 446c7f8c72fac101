# Mounts without stores use up the sweeps, and a write gets `ENOSPC`

Script: `storage/sweepers-without-stores-give-enospc`, by a tester (a model). It showed in 3 of 3 runs. It is still open, and no fix was attempted.

**Cause** (from reading). `SoftState::request_orphan_sweep` skips only the clients that are late with their renewals. One that renews but reaches no store takes a turn and deletes nothing.

**Fix to try.** While space is short, ask the client that waits for it.
