# A store of format version 2 that had missed a restore counted as a replica

A tester (a model) found it, with a script that needs the previous release. The store had abandoned blocks under the ids of new ones, and the cluster was healthy.

**Cause.** A record of version 2 has no nonce, so [the check](diverged-store-admitted-after-rollback.md) accepted it.

**Fix.** Such a record must be of a generation before the first that this version verified.

**Rejected.** Comparing it with the entry that this generation continued: a log that is replayed from version 2 does not show that entry.

**Test.** `record_without_a_nonce_has_diverged_if_its_generation_was_verified`. **Cost.** None.

**Limit.** A restore that version 2 itself served is [detected only by a repair](operator-store-missed-restore-under-version-2.md).
