# `umount` waited through a store outage although a bind mount remained

Script and test: `operator/umount-waits-despite-bind-mount`, which b1c06c7 passes. Found by comparing the promises of 0.2.0 with [the first fix for K12](clients-syncfs-and-umount-commit-nothing.md), which caused it.

**Cause.** The mount committed in each STATFS of a thread named `umount`.

**Fix.** [That wait](operator-umount-skips-commit-with-other-mount.md) now ends after 3 s, and [changes commit before they return while a bind mount exists](clients-system-calls-commit-nothing.md).
