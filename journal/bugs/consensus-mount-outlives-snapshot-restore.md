# A mount that outlives the restore of a snapshot returns other files' bytes

A tester (a model) found it with `consensus/mount-outlives-snapshot-restore`. The previous release accepts such a mount too.

From reading: a client shows only the position at which its session opened. If that was before the snapshot, the restored log has it. Block ids are issued again, and the mount's cache has their old contents.

**Open.** Not tried: advance the position with renewals, commit outcomes and grants. Renewals alone would leave a tenth of a lease unchecked.
