# A mount that outlives the restore of a snapshot returns other files' bytes

A tester (a model) found it with `consensus/mount-outlives-snapshot-restore`. The previous release accepts such a mount too.

From reading: a client shows only the position at which its session opened. If that was before the snapshot, the restored log has it. Block ids are issued again, and the mount's cache has their old contents.

**Fix.** Each grant, view, allocation and commit outcome carries a committed position, and the client shows the highest one of its session's generation.
Renewals carry none: they would leave a tenth of a lease unchecked, and close idle clients that saw nothing after the snapshot.
A shard host can apply an entry before the leader does, so the leader accepts every position of its own term.

**Test.** `restore_of_a_live_snapshot_closes_only_a_client_that_read_a_later_state`.
**Cost.** Two integers in each of those messages.
