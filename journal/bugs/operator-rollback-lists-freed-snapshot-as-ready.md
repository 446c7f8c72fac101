# After a rollback, a freed snapshot was listed as ready

An audit (by a model) [recorded it](../audit-final.md). The snapshot's files gave `EIO`, and only `fsck --read-data` named it.

**Cause.** The rollback undoes the deletion, but the stores have dropped the blocks. They report only how many they lack.

**Rejected on paper.** Marking every snapshot at a rollback is wrong for the intact ones. Reading each root misses lost data blocks.

**Fix.** When a store's count changes, the leader compares the ledger with the stores' lists. The dead lists and births then give the snapshots of each lost block, without reading a tree, and `list` shows those as `damaged`. That covers corruption too.

A schedule still counts such a snapshot. Otherwise one lost block of a current file would damage each new snapshot, and none would ever be deleted.

**Test.** `list_marks_exactly_the_snapshots_that_have_a_lost_block`.

**Cost.** One listing of the reporting stores for each change of a count. After a failover the mark is missing until that has ended.
