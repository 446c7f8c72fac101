# Deleting an old snapshot destroyed files that a discard had brought back

A tester (a model) found it with `operator/snapshot-after-discard-loses-data`. The files read well and were in a later snapshot, until the earlier one was deleted.

**Cause.** The lost commit had moved their blocks to that snapshot's dead list, and nothing took them off.

**Rejected on paper.** Rewriting those chunks needs space for all that the lost node had removed, and does not repair a snapshot that was made meanwhile.

**Fix.** `fsck` lists the retained blocks that files reference, and a command of version 6 makes them current. That runs before the discard's fence, until which no snapshot is created and no dead list is processed.
`discard-lost-metadata --confirm 0` repairs a cluster that an earlier build has left so.

**Tests.** The script, `snapshot_that_is_deleted_during_a_discard_frees_no_block_of_an_exposed_chunk` and `revived_block_is_current_and_outlives_the_snapshot_that_retained_it`.

**Cost.** One more `fsck` in a discard beside retained blocks. Before the finalization of version 6, such a discard is refused.
