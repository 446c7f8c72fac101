# Path walks locked the time of an active directory

Script: `fences/walk-locks-time-of-active-directory`. Found by a tester (a model), in d2615353, which was never released.

**How it showed.** One node created a directory in `jobs` every 2 s, and a job on another wrote below `jobs/first`. When that node was cut off, the next `mkdir` waited 11 s, and the job got `EIO` after its replay.

**Cause.** For [speed](../workflow-mixes.md#what-failed), a walker locked a directory's time after some tens of milliseconds without a change, instead of 4 s. That extended
[a known issue](fences-path-walk-makes-sibling-mkdir-drop-changes.md) from idle directories to active ones.

**Fix.** The change was reverted. Limiting it to new directories would have passed the script, and kept the loss for the directories of a workflow that has just started.

**Test.** The script, with a longer `commit_interval` and a first commit of `jobs`, so that a slow host cannot make that directory idle.

**Cost.** The gain of d2615353: up to 31% of the FUSE requests, in trees younger than 4 s.
