# `syncfs(2)` and plain `sync` committed nothing on a `fuseblk` mount before Linux 6.18

It remained of [K12](clients-system-calls-commit-nothing.md), and a model found it by reading the kernel. Test: `unmount::repeated_syncfs_system_call_returns_after_the_commit`,
which `scripts/test-old-kernel` runs on Linux 6.1. The calls succeeded, and a crash then lost the changes since the last commit.

**Cause.** `fuse_sync_fs` sends nothing there.

**Fix.** Both calls also write back the mount's block device, and [that write now waits for a commit](../unmount.md#syncfs-before-linux-618). The guess from the name of the `sync` command is gone.
If the device cannot be set up, each change commits before its reply.

**Failed attempt.** [Committing every change](../synchronous-commits.md) worked, but missed the required rate of files.

**Cost,** only on those kernels. Each mount has a second FUSE connection and four more threads. No signal ends the wait of `sync` or `syncfs` in an outage, short of killing the mount process.
`umount -f` of a stopped mount takes up to 1 s, until its watchdog aborts the second connection, and waits if that is stopped too. The kernel logs an I/O error of the loop device after a mount process is killed. These calls still report no change that a fence has lost.
