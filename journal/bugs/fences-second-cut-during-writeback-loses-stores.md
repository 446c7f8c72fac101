# A second cut lost the stores that were still being written back after the first

Script: `fences/second-cut-during-writeback-loses-stores`. Found by a tester (a model).

**How it shows.** 128 MiB of stores failed with `EIO`, although the other node had only read the file.

**Cause.** [The earlier answers](fences-second-cut-with-mapped-file-drops-changes.md) counted as changed. The second replay also no longer knew the file as cached, and pages could outlast only one replay.

**Fix.** A file stays cached until its writebacks have ended, and keeps the lowest fence count whose pages have outlasted every replay since.

**Test.** The script, and the simulation's `replays` suite.

**Cost.** None.
