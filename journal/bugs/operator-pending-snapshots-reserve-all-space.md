# A schedule reserved all space while merging was paused

Two testers (models) found it, with `operator/pending-snapshots-reserve-all-space` and `limits/pending-snapshots-fill-file-system`. Writes failed with `ENOSPC` at 8% usage.

**Cause.** Each pending snapshot reserves a copy of the main tree, and a schedule added one in each interval.

**Rejected on paper.** Bounding each reserve by the leaves that the next cut can rewrite. A few thousand scattered changes can rewrite every leaf, so a busy file system would still reserve a tree in each interval.

**Fix.** No schedule creates a snapshot while any is pending. It requests a round, and lists a failure after 10 s.

**Test.** The first script.

**Cost.** While merging is paused or behind, intervals get no snapshot. Of two schedules that are due together, the second waits for one round.
