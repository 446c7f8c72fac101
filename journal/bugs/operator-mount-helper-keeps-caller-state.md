# A mount from `mount -t logmerge` kept its caller's directory and descriptors

A tester (a model) showed it with `operator/mount-helper-keeps-caller-state`, which is also its test.

A `flock` around the command stayed held, and the caller's file system stayed busy. The helper only called `setsid`. It now also makes the paths in its
options absolute, changes to `/`, and closes the descriptors above 2.
