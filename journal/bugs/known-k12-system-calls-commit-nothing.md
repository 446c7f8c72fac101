# `syncfs(2)` and `umount2(2)` succeed without a commit on some mounts

Script: `known/k12-system-calls-commit-nothing`. Found while fixing the original bug.

This is what remains of [known/k12-syncfs-and-umount-commit-nothing](known-k12-syncfs-and-umount-commit-nothing.md), which has the cause and the attempts.

**Open.** The kernel sends no request for them there. The only complete fix is to commit at every `close` and change of a name, which has not been built.

**Test.** The script, as an expected failure.
