# A client that started before small stores were added got an early `ENOSPC`

A model predicted it as a limit of [the fix for K39](storage-small-store-causes-early-enospc.md).
In `storage/added-small-stores-cause-early-enospc`, a cluster grows from three to nine stores of 64 MiB. `df` showed 120 MB, and writes failed after 45 MB.

**Cause.** A writer derived its segment size from `cluster.toml` when it started. So it kept segments of 64 MiB, one of which fills its three stores.

**Fix.** The cluster map comes with the smallest store's capacity, and a writer applies the current limit to each block.

**Cost.** One pass over the configured stores for each block after a segment's first 512 KiB.

**A test relied on the bug.** `group_that_overflows_a_small_store_moves_and_writes_continue` could no longer overflow its added store. It now sets `dirty_limit` to 1 GiB, which keeps its file in one segment as before.
