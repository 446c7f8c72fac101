# An election hid that the servers ran on old disk copies

A tester (a model) found it: in `operator/old-server-disks-undetected-after-election` 50 synced files vanished, and `status` reported health.

**Cause.** The lost history and the copies gave their next generation the same number. With a higher term or index, the new log seemed to contain the stores' position.

**Fix.** A generation also has a nonce, that of its coordinator's Raft id, which its first entry already held. Snapshots keep the nonces and `log-position`
stores one, so a record of another generation with the same number counts as a missing entry. A record of version 2 has no nonce and is compared as before.

**Test.** `old_disks_are_detected_after_their_log_has_passed_the_position_of_the_stores`. **Cost.** Two format changes.
