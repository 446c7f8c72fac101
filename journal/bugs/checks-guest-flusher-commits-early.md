# The old kernel's flusher committed a change that a test needed to lose

No script. A developer (a model) saw `posix::contents::fenced_mount_reports_its_losses_and_overwrites_nothing` fail on Linux 6.1 on a busy host: the write that a fence was to discard had been committed. On a quiet host it passed 12 of 12 runs.

**Cause.** The test's set-up was incomplete. It sets `commit_interval=1h`, but before Linux 6.18 each writeback of the loop device commits too. The device's statistics showed one every 5 s. An early commit breaks no promise.

**Wrong guess.** The page was thought to expire after 30 s, which did not fit the log's times.

**Failed attempt.** With `vm.dirty_writeback_centisecs=0`, each device was written dozens of times after its mount.

**Fix.** `scripts/run-in-guest` sets that timer to an hour. The tests of `umount` and `syncfs` there can no longer pass through such a commit either.
A second reader (a model) noted that no test then had periodic writebacks, so `mappings_on_several_nodes_lose_no_store` keeps the default.
