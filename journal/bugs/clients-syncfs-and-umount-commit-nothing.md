# `sync -f` and `umount` succeeded without a commit

Known as K12; a tester (a model) wrote `clients/syncfs-and-umount-commit-nothing`.

On a plain FUSE mount the kernel forwards neither `syncfs` nor `umount2`, and on any mount `umount2` sends nothing while a bind mount remains. The mount already asked for `FUSE_HAS_SYNCFS`.

| Option | Outcome |
|---|---|
| Commit at each `close` and change of a name | The only complete one. Rejected: every such call would wait for the stores and the leader, and since any mount can get a bind mount, on all mounts |
| An `umount.logmerge` helper | Needs the package, and does nothing for `sync` |
| **Commit at the request that each command sends first** | Kept (`dispatch/sync_commands.rs`). `strace` shows that `sync` opens its argument, and that util-linux's `umount`, run by root, calls `fstatfs`. The mount recognizes them by the thread's name |

This fixes the two commands, and **not the system calls**: another program's `syncfs` or `umount2`, `sync` without an argument and `fusermount3 -u` still return early on those
mounts. Neither command reports a lost change there.

Test: the script. Cost: `umount` waits during an outage of the stores even if a bind mount remains. A fatal signal ends that wait, and `umount --lazy` skips it.

[A later fix](clients-system-calls-commit-nothing.md) covers the system calls, and limits the wait of `umount`.
