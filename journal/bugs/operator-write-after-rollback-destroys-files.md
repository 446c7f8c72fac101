# Writes after a rollback destroyed files that were still recoverable

The manual told the administrator to restart the stores first. A tester (a model) showed with `operator/write-after-rollback-destroys-files` that a running mount does not wait for that.

**Cause.** Dropping a block changes only a store's index. A rollback makes dropped blocks live again, and compaction then overwrote them.

**Fix.** A store closes its storage and loads it again within its process. It refuses block requests from the announcement of the rollback until then. A store
that missed the announcement recognizes the rollback by the jump in the map's epoch, on the first write or map that has it.

**Test.** `running_stores_find_the_blocks_that_a_rolled_back_merge_freed`, which replaces a test that expected the blocks to be missing until a restart.
**Cost.** Each store is unavailable for as long as a start takes. Zones that were reclaimed before the rollback remain lost.
