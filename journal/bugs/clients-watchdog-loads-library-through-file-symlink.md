# The watchdog can still map a library from its own mount

Script: `clients/watchdog-loads-library-through-file-symlink`, after one by a tester (a model). It is still open, and no fix was attempted.

**Cause** (from reading). It is the remainder of [an earlier bug](clients-watchdog-loads-library-through-symlink.md). `is_outside_mount` resolves only an entry's directory, and compares relative entries and those with a token such as `$LIB` as text.
The script has a local directory with a symlinked library. The tester also showed a relative path, and a symlink followed by `$LIB`, each in 2 of 2 runs.
