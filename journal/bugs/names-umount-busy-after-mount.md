# `umount` failed with `EBUSY` directly after the mount

Script: `names/umount-busy-after-mount`, which is also its test. Found by a tester (a model). It showed in 26 of 360 attempts.

**Cause.** A new mount walks to its alias directory, and that walk refers to the mount.

**Fix.** The STATFS that `umount` sends first waits for the walk. [The bare system call](names-umount-busy-during-remote-rename.md) sends none.

**Cost.** That wait.
