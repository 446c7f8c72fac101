# `syncfs(2)` and `umount2(2)` succeeded without a commit on some mounts

Scripts and tests: `clients/system-calls-without-loop-device` and `clients/system-calls-commit-nothing`. Found while fixing
[clients/syncfs-and-umount-commit-nothing](clients-syncfs-and-umount-commit-nothing.md).

**Cause.** The kernel sends no request for those calls. For `umount2`, `path_lookupat` skips the revalidation of a mount point, and only the last `deactivate_super` sends DESTROY.

**Fix.** [Each change commits before its reply](../synchronous-commits.md) on a mount that is not `fuseblk`, and on any other while its mount namespace has a bind mount of it (`session/bind_mounts.rs`). So `umount` need not
[wait](operator-umount-waits-despite-bind-mount.md).

**Cost.** A node with such a bind mount changes files at the rate of synchronous commits. Every other `fuseblk` mount polls its mount table once for each change and `close` (not measured).

**Open on `fuseblk` mounts:**

| Case | Why |
|---|---|
| `umount2` while only another mount namespace keeps the file system, or just after the bind mount was made, with no change since | It must not wait, and the mount cannot know of it in advance. Only a commit of every change on every mount satisfies both. A local file system does not sync then either |
| `syncfs` before Linux 6.18, except by the `sync` command | `fuse_sync_fs` sends nothing. Synchronous commits fixed it, and were withdrawn for their cost. Not tried: keeping a page of the loop device dirty, for which `sync_blockdev` would wait |

The scripts wrote all files while the stores were paused, which would now wait forever. They pause them before the last write instead, keep that descriptor open across
`syncfs`, and check the contents too. Before this fix, the system calls failed all three cases.
