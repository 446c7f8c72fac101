# Mapped writes past the free space stopped the cluster

Script: `storage/mmap-writeback-fills-reserves`. Found by a tester (a model).

**How it showed.** 100 MiB were stored through a mapping with 21 MiB available, and another node called `stat`. Every store filled up, and merging and deletes stopped.

**Cause.** A writeback that a lock release awaits took delete credit. That is never refused, and borrows from the merge reserve, since a delete gives space back. A writeback does not.

**Fix.** Writebacks take ordinary credit and can fail with `ENOSPC`, which the mapping's owner gets from `msync` or `fsync`. Two things follow. A refusal can take three leases, which is past the deadline of the release, so a
client extends that deadline while an invalidation waits for credit. And each of many writebacks would wait that long again, so during an invalidation a refusal stands for a tenth of a lease.

**Rejected.** Taking credit at the page fault: FUSE does not report that a page becomes modified. Lending only the delete reserve would make every later delete wait for a merge.

**Test.** The script.

**Cost.** On a full file system, unsynced stores through a mapping fail when another node uses the file. Before, a small amount of them was saved.
