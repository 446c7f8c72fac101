# `umount` and SIGTERM dropped a linked `O_TMPFILE` file in an outage, and reported success

Found by a tester (a model) with `clients/umount-loses-linked-tmpfile`. The mount logged that no change was uncommitted, and exited with status 0.

**Cause.** `LossTracker::list_inodes` collected the threads' changes only of lost transactions. For a pending one it had only each caller's first change on each thread, and the creation of an unnamed file records no inode.
Every commit for an unmount, and that for `syncfs` before Linux 6.18, is skipped if that list is empty.

**Fix.** It collects those of the transactions that it lists. **Cost.** None.

**Tests.** The script, and `linked_unnamed_file_is_listed_until_its_commit`.
