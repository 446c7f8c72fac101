# A transient read error made a seal drop synced files

A tester (a model) found it with `core/intent-records-lost-by-read-errors`. A mount crashed after 20 `fsync`s, and the stores' disks failed reads for 20 s. All 20 files were gone, and `status` and `fsck` were clean.
`core/intent-records-hidden-at-restart` is the same with two stores that start while the records' pages are unreadable.

**Cause.** A store that could not read a record gave the same answer as an intact restarted one: incomplete. Any two such answers sealed the log. After a restart the records were not even in the index,
and the store released their pages for reuse, since the ledger lists no intent records.

**Fix.** A store fails the seal while a read of a record fails. It also fails the seal of a segment from before its start if any page was unreadable then, and keeps those pages. It already reloads its index when one becomes readable.
Both end when the leader's status lists no pending log, which needed no new message.

**Tests.** The two scenarios, and `seal_waits_while_the_records_are_unreadable`.

**Cost.** A dead client's fence waits while two of its three stores have such errors, unless the third has kept running. That includes pages that hold no record of it, such as those of a failed write, which ext4 cannot read until a remount.
`status` has the stores' errors. For a lasting error, the operator replaces a disk or confirms the third.

**Left.** A full store still compacts a zone with a bad sector when a writer waits. Its answer then counts like that of a corrupt disk, of which one is tolerated.
