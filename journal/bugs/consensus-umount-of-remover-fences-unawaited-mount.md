# The unmount of a file's remover fenced a cut-off mount

Script: `consensus/umount-of-remover-fences-unawaited-mount`, by a tester (a model). The cut-off mount lost an uncommitted write of another file, although no call needed its locks.

**Cause.** `FileSystem::close` deletes the orphans that the client has tracked. That was the one deletion that [the earlier fix](consensus-sweep-fences-unawaited-mount.md) had left in the foreground, so its lock request started the holder's deadline.

**Fix.** It runs in the background too. If one orphan takes a quarter of a lease, the sweeper gets it and the remaining ones, as after a crash.

**Test.** The script.

**Cost.** Such an unmount takes a quarter of a lease longer, and a large orphan's space can return after the unmount instead of before it.
