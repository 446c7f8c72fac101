# `syncfs(2)` and `umount2(2)` succeed without a commit on some mounts

Scripts: `known/k12-system-calls-without-loop-device`, which passes, and `known/k12-system-calls-commit-nothing`, an expected failure. Found while fixing
[known/k12-syncfs-and-umount-commit-nothing](known-k12-syncfs-and-umount-commit-nothing.md). The kernel sends no request for those calls.

**Fixed on mounts that are not `fuseblk`.** [Each change commits before its reply](../synchronous-commits.md), and no program is recognized by its name.

**Open on `fuseblk` mounts,** for `syncfs` before Linux 6.18, and for `umount2` while a bind mount remains. Synchronous commits fixed those too, and were withdrawn for their cost.

Those mounts still recognize the two commands. So root's `umount` waits for a commit despite a bind mount, which 0.2.0 promised that it would not. That promise and
the script's third case exclude each other, and lost data comes first.

The scripts wrote all files while the stores were paused, which would now wait forever. They pause them before the last write instead, keep that descriptor open across
`syncfs`, and check the contents too. Before this fix, the system calls failed all three cases.
