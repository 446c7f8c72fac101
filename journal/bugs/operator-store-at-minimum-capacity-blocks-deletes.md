# Stores at the documented minimum blocked deletes

Script: `operator/store-at-minimum-capacity-blocks-deletes`. Found by a tester (a model).

**How it showed.** After a rolling resize to the size of `blocks`, `rm` and `sync` hung: the live bytes exceeded the reported capacity.

**Cause, fix and cost.** See [storage/shrunk-store-cannot-write](storage-shrunk-store-cannot-write.md).

**Test.** The script, which now takes the printed minimum after a refusal and must then delete.
