# A replay removed an input and then discarded its mapped output

Script: `fences/replay-removes-input-and-discards-mapped-output`. Found by a tester (a model).

**How it shows.** A worker stored its result through a mapping, and another process removed the input and then read a queue file, which another node changed during the fence. Both files were lost.

**Cause.** The store enters the log after the removal and the answer. The replay repeated the removal, met the changed answer, and dropped the writeback.

**Fix.** If stores are uncommitted, the replay first [predicts](../replay-rules.md#stores-through-mappings) whether it reaches the last writeback. A conflict up to there counts from the first record on.

**Test.** The script, and the simulation's `replays` suite.

**Cost.** Such a replay compares its reads twice, and stops earlier after a real conflict.
