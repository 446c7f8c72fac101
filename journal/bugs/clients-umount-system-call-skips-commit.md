# `umount2(2)` commits nothing while only another namespace or a newer bind mount has the file system

Script and test: `clients/umount-system-call-skips-commit`. Found while fixing [the other cases](known-k12-system-calls-commit-nothing.md).

**Open.** The call succeeds, and a crash then loses the changes since the last commit.

**Cause.** The kernel sends no request unless the last mount ends. Only a commit of every change on every mount would cover it.
