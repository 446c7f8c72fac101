# Mounts without stores use up the sweeps, and a write gets `ENOSPC`

Script: `storage/sweepers-without-stores-give-enospc`, by a tester (a model). It showed in 3 of 3 runs.

**Cause** (from reading). `SoftState::request_orphan_sweep` skips only the clients that are late with their renewals. One that renews but reaches no store takes a turn and deletes nothing.

**Fix.** While space is short, the client that has waited longest for it gets every other turn. The turns between go to the next client id, in case that one is cut off itself.
