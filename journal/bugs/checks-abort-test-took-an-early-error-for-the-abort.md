# The test of `fuse-abort` took an earlier error for the abort

No script. A developer (a model) repeated `posix::killed_mounts::connection_is_aborted_although_a_device_stays_open`, which had failed once without a known cause. It failed 6 of 240 runs on a busy host.

**Cause.** The test was wrong. It ignored the result of its first `stat`, and took its return for the abort. But a dying thread can read that request, which the kernel then fails with `EIO`.
The second `stat` was still queued at the abort, and got `ECONNABORTED` instead of `ENOTCONN`.

**Failed attempt.** Repeating the first call only after `ECONNABORTED` failed 22 of 400 runs, which showed the `EIO`.

**Fix.** The first call is repeated after either error, and must end with `ENOTCONN` within the same timeout. The second is checked as before. That passed 300 of 300 runs.
