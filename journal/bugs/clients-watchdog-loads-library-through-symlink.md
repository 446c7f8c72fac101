# The watchdog can map a library from its own mount through a symlink or `LD_PRELOAD`

Open, with no attempt. A tester (a model) found it with `clients/watchdog-loads-library-through-symlink`. `umount` then fails with `EBUSY`.

**Cause.** `exclude_library_directories` compares the entries of `LD_LIBRARY_PATH` with the mount point as text, and the watchdog's loader runs after the mount is attached.
