# One name without an inode made a snapshot's directory unlistable

A tester (a model) found it with `operator/snapshot-directory-with-stale-name-is-unlistable`. A backup had none of 500 intact files.

**Cause.** The reply needed the attributes of every entry.

**Fix.** Such an entry is sent with a TTL of 0, so only its lookup fails.

**Test.** The script. A discard now [removes such names](operator-removal-after-discard-deletes-linked-file.md), so the script's snapshot is created before the discard, and keeps them.

**Cost.** None.
