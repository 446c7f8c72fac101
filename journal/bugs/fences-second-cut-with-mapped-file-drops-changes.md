# With a mapped file, a second cut dropped changes

Script: `fences/second-cut-with-mapped-file-drops-changes`. Found by a tester (a model).

**How it shows.** Two cuts, 1 s apart, dropped a rename although the other node had only listed a directory.

**Cause.** The earlier answers did not follow the replay's own changes, and so counted as changed in any further replay.

**Fix.** They follow the repeated records, and are kept afterward only if pages have yet to be written back.

**Test.** The script, and the simulation's `replays` suite.

**Cost.** A replay with uncommitted stores keeps a copy of those answers.
