# A store that missed a restore was admitted after a later rollback

A model found it by reading [the first fix](operator-store-missed-restore-loses-new-files.md). The store's blocks then counted as replicas of newer blocks with the same ids.

**Cause.** A rollback accounts for every record that the log lacks. A record alone does not show whether it is of a lost continuation of the log, whose ids are dead, or of a history that a restore abandoned.

**Fix.** The log keeps the generations that have served, across rollbacks, and each store keeps the nonces of those that it has heard of. Before it replaces its record, a store
looks for a served generation that continues an earlier entry than that record and is not its ancestor. If there is one, it exits and says to empty it.

**Rejected.** Keeping only the nonces on the servers: an abandoned history with more restarts than the restored one looks like a lost continuation.

**Limits.** A record of format version 2 has no nonce, so [only its generation is checked](operator-store-missed-restore-before-upgrade.md). A store is refused needlessly if it was down for a whole generation, which one rollback dropped and a second brought back.

**Tests.** `store_that_was_down_during_a_rollback_exits_only_if_it_missed_a_restore`, `store_that_saw_a_rolled_back_generation_rejoins`. **Cost.** A file of 4 KiB on each store, and a list in the snapshot.
