# The watchdog mapped a library from its own mount through a symlink or `LD_PRELOAD`

Scripts and tests: `clients/watchdog-loads-library-through-symlink` and `clients/watchdog-preloads-library-from-own-mount`. Found by a tester (a model). `umount` failed with `EBUSY`.

**Cause.** [The first fix](clients-watchdog-loads-library-from-own-mount.md) compared the entries of `LD_LIBRARY_PATH` with the mount point as text, and the watchdog's loader runs after the mount is attached.

**Fix.** Before mounting, `filter_loader_variables` resolves the absolute entries of both variables. The children of `build_own_command` get those that exist and are outside the mount point.

**Limit.** A relative entry, or one with a token such as `$LIB`, is still compared as text. The files within a directory are not resolved. **Cost.** None.
