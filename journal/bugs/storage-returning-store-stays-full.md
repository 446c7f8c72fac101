# A small store that returned to a nearly full cluster stayed `CANNOT WRITE`

A tester, a model, saw it once in a run of random operator actions. `storage/returning-store-stays-full` reproduces it, and is the test. A first attempt with three equal stores did not.

**Cause.** While the store was down, admission did not see its usage grow. All new data went to one or two segments of its groups, more than its capacity. No other store had room for a whole segment, so the rebalancer found no move.

**Fix.** [Segments are small relative to the stores](storage-small-store-causes-early-enospc.md), so each store gets about the share that admission assumes.
