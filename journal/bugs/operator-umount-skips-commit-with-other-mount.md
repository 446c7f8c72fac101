# `umount` committed nothing if another namespace or a newer bind mount had the file system

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

Script and test: `operator/umount-skips-commit-with-other-mount`. Found by a tester (a model).

**Cause.** A regression from [removing the commit for that command](operator-umount-waits-despite-bind-mount.md).

**Fix.** The STATFS of a thread named `umount` commits again, but waits for at most 3 s.

**Cost.** In an outage the command takes that long, and then returns without the commit. The promise that it does not wait excludes a longer wait. `umount2(2)` by another program commits nothing in these cases.
