# `logmerge umount` unmounted the file system that covered the mount

A tester (a model) showed it with `operator/umount-removes-covering-mount`, which is also its test.

The mount table also lists covered mounts, and every later step used the path. The command now compares the device at the path with that of the logmerge
mount, and fails if they differ. `cluster up` and `cluster down` had the same mistake when they detached a dead mount, and use the same check.
