# A reader of a mapped file made a replay drop its changes

Script: `fences/polling-reader-with-mapped-file-drops-changes`. Found by a tester (a model).

**How it shows.** Monitors on another node polled a mapped progress file and the job's directory. The replay stopped in its middle.

**Cause.** Once a mapped file's lock and any other had been released, every answer counted as changed.

**Fix.** The replay locks the mapped files again and compares the released answers. It skips that if no store is uncommitted.

**Test.** The script, and the simulation's `replays` suite.

**Cost.** Such a replay takes the mapped file from its readers more often.
