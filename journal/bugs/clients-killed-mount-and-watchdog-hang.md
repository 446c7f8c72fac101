# Calls hung after a mount was killed together with its watchdog

Known as K24; a tester (a model) wrote `clients/killed-mount-and-watchdog-hang`. It does not fail on Linux 7.3.

A notification of the watchdog waited for a page that a queued READ had locked. No signal ends that wait, so its device stayed open, and the kernel aborts a connection only with its last device.

A third process, `fuse-abort`, now has the connection's `abort` file open, and no device. It writes to that file when both others are dead. It is no descendant of
the mount process, so it survives the killing of that tree. On Linux 6.1, the script's steps left `stat` blocked before the change, and gave `ENOTCONN` after it (one run each).
`posix::killed_mounts` shows the abort on any kernel.

**The hang remains possible on older kernels if all three are killed at once**, as with their cgroup or PID namespace. No process of ours can act then.
`FUSE_REQUEST_TIMEOUT` was rejected: it would also abort a mount that waits through an outage or for a file lock. On Linux 7.3, none of 21 kills of a loaded mount's PID namespace left a process.

Cost: one more process for each mount, which wakes once a second.
