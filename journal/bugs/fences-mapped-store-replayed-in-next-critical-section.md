# A replay applied stores through a mapping inside the next lock holder's critical section

Script: `fences/mapped-store-replayed-in-next-critical-section`. Found by a tester (a model).

**How it shows.** A node incremented a counter through a mapping under `flock`, unlocked, and was cut off. The next holder read the old value, the replay then wrote the page back, and two increments left 1 without an error.

**Cause.** An unlock committed only the logged operations, and a store is logged only at its writeback.

**Fix.** An unlock or downgrade first writes back every mapped file of the mount.

**Test.** The script, and the simulation's `replays` suite.

**Cost.** One `sync_file_range` for each mapped file at each unlock. See [the measurements](../replay-rules.md#costs).
