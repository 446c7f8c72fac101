# After `umount -f`, a page in another CPU's LRU batch kept old data

`history/forced-umount-large-mapping-keeps-old-data` failed in 2 of about 30 runs. It is the likeliest cause of a failed CI run, whose output did not name the scenario.

**Cause.** `MADV_PAGEOUT` skips a page that waits in the LRU batch of another CPU. `POSIX_FADV_DONTNEED` drains all batches, but [the eviction](history-forced-umount-keeps-old-data.md) calls it only for a file with a descriptor.
A quiet machine drains them less often. With a real-time process on the reader's core, 15 of 40 runs failed, and none of 40 with the fix.

**Fix.** `drain_lru_batches` runs on each CPU in turn, and then pins its thread. Rejected: `move_pages`, which drains them in one call, but only on kernels with NUMA support.

**Test.** `history/forced-umount-keeps-batched-page`. **Cost.** One migration for each CPU after an abort.
