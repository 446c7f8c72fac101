# On a full file system, `rm` failed for as long as a process stored through a mapping

Script and test: `pages/full-file-system-refuses-rm`. Found by a tester (a model). All 40 attempts in 80 s got `ENOSPC`.

**Cause.** Each failed writeback restarted the minute of [its removal guard](pages-full-msync-reports-fence.md), which covered the whole mount.

**Fix.** A guard is not restarted. Outside the writer's session it covers only [the inputs](clients-other-session-expires-removal-guard.md). **Cost.** That session still waits a minute to free space.
