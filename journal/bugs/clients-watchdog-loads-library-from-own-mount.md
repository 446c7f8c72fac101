# The watchdog mapped a library from its own mount, so every unmount failed with `EBUSY`

Script and test: `clients/watchdog-loads-library-from-own-mount`. Found by a tester (a model). 6e8e160 fails too.

**Cause.** The watchdog starts once the mount is attached, and inherited an `LD_LIBRARY_PATH` with a directory on that mount.

**Fix.** Its command omits the entries below the mount point. [A later fix](clients-watchdog-loads-library-through-symlink.md) also resolves symbolic links. **Cost.** None.
