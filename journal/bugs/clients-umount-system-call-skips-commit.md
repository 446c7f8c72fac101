# `umount2(2)` committed nothing while only another namespace or a newer bind mount had the file system

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

Scripts and tests: `clients/umount-system-call-skips-commit` and `clients/umount-without-hook-skips-commit`. A model found it while fixing [the other cases](clients-system-calls-commit-nothing.md).

The call succeeded, and a crash then lost the changes since the last commit.

**Cause.** FUSE sends no request unless the last mount of a superblock ends.

**Fix.** An [unmount hook](../unmount.md#the-end-of-one-of-several-mounts) makes the kernel send a FLUSH at the end of the original mount, whoever ends it. The reply waits for the commit, for at most 3 s.
While the mount has no hook, each change commits before its reply.

**Cost.** One more idle process and PID namespace for each mount by root. Without `CAP_SYS_PACCT`, after a read-only remount, or once only other mounts remain, changes run at the rate of synchronous commits.
In an outage, an unmount with uncommitted changes takes 3 s longer. If the mount process is stopped, it waits for that process even if other mounts remain.

[Unmounting a copy](clients-umount-of-copy-skips-commit.md) still sends nothing.
