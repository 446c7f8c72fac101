# `umount(2)` gives `EBUSY` in the first milliseconds of a mount

**Fixed** by [one kind of mount](../one-kind-of-mount.md). The scenario now passes; the rest describes the earlier builds.

`clients/umount-busy-after-start` shows it. With delays of up to 18 ms, 5 of 60 calls failed on read-only mounts, and 4 of 60 on writable ones.

A tester (a model) reported it for `umount` on a read-only mount. That program did not fail in over 200 later runs.

**Cause** (inferred). After it has attached the mount, the process walks to its alias directory, and that walk refers to the mount. The STATFS of the `umount` program waits for the walk. The system call sends nothing.

**What remains.** The scenario failed once more, in a whole run at a load of about 100, 2 ms after its mount had appeared. By reading, the descriptor of `fsmount` keeps the mount busy from `move_mount` until its `close`,
and the thread was preempted between them. That was not confirmed. The scenario now runs on its own cores, like the other races.
