# An intent record during a commit made a node's own writes count as another node's

Script: `fences/intent-record-with-mapped-file-drops-changes`. Found by a tester (a model).

**How it shows.** With any file mapped, a cut dropped a rename although the other node had only listed a directory.

**Cause.** The record's log reached the earlier answers before that of the commit which preceded it.

**Fix.** The logs are passed in order. A replay also ignores the earlier answers unless a store is uncommitted, so the simulation's `replays` suite tests the order with a modified page.

**Test.** The script.

**Cost.** None.
