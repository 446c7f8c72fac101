# `open` used the old mode after `stat` had reported that of a running local `chmod`

A tester, which was a model, found it in a recorded history. Its test is `names/open-uses-old-mode-after-stat`, in which 548 to 2,659 such opens succeeded in 10 s. None did in 19 runs with the fix.

**Cause.** `record_local_change` recorded the new mode before the caller had applied the SETATTR reply. `record_reply` then found no change in another thread's LOOKUP or GETATTR, and started no refresh.
If the kernel discarded that reply, as it does after another node's change of an open file, `stat` still returned its mode, while the permission check used the old one.

**Fix.** After a local change of the mode or owner, the next LOOKUP or GETATTR checks whether the reply has been applied (`probe_assignment`), for 1 ms at most. If not, `run_local_refresh` refreshes the kernel's copy, as after a remote change.
It waits neither for the caller nor for the inode's kernel lock, since the pending reply has the same permissions.

**Rejected.** Treating the change as a remote one. Every `chmod` would cost a refresh, and `wait_for_assignments` could stall a request whose sender holds the inode's kernel lock.

**Cost.** Another thread's first request after the change reads the caller's state from `/proc`. If that caller is still running, the request takes 1 ms and one refresh longer.

**Limits, from reading.** The refresh needs [an inode that the mount can reach](names-fchdir-uses-old-mode.md). As in other waits, a reply counts as applied after an eighth of the lease, and a cancelled one counts as applied although it is sent again.
