# Mounts without stores use up the sweeps, and a write gets `ENOSPC`

Script: `storage/sweepers-without-stores-give-enospc`, by a tester (a model). It showed in 3 of 3 runs.

**Cause** (from reading). `SoftState::request_orphan_sweep` skips only the clients that are late with their renewals. One that renews but reaches no store takes a turn and deletes nothing.

**Fix.** While space is short, the client that has waited longest for it gets every other turn. The turns between go to the next client id, in case that one is cut off itself.

**That was not enough.** The script failed in 1 of 10 copies under load. By reading, a request is refused as soon as merging has nothing left, which can be before the waiter's turn. The script passed when a cut-off worker delayed the merge.
A client that has reported an unreachable store now gets no turn while another is responsive, so the orphan is gone before the write lacks space.
