# `logmerge umount` waited for an earlier mount's process, and then failed

A tester, a model, found it with `operator/umount-waits-for-earlier-process`, which is the test. A bind mount kept an unmounted path's process running, and the path was mounted again. Unmounting that took `--timeout`, and exited 1.

**Cause.** Each process held a shared `flock` of the covered directory until its exit, and the command waited for an exclusive one. That identifies a path, not a mount.

**Fix.** The root has an unlisted xattr with the id and PID namespace of its process. The command opens a pidfd before it unmounts, and waits for that. The process takes no lock. The command still waits for the lock of a 0.2.0 process, which an upgrade has to unmount.

**Cost.** From a child PID namespace the process is invisible, so the command waits for the commit, but not for the exit.
