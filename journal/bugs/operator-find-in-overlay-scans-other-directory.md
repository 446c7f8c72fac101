# A path in an overlay selected an unrelated directory

A tester (a model) found it with `operator/find-in-overlay-scans-other-directory`. `find`, `du` and `quota set --path` used another directory, and exited 0.

**Cause.** The overlay passes the mount's status through, but has its own inode numbers.

**Fix.** The path must have the device number of the innermost logmerge mount above it.

**Test.** The script.

**Cost.** None.
