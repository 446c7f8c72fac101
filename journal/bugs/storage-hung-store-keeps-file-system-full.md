# One store with a hung disk keeps an emptied file system full

A tester (a model) found it with `storage/hung-store-keeps-file-system-full`. Writes fail with `ENOSPC`, and `merge wait` does not return, until that disk returns or the store is killed.

**Cause.** `Reconciler::record_frees` needs a disk write before any drop, so the store drops nothing, but keeps reporting. `Leader::compute_stored_bytes` charges the fullest store that is up to the cluster,
even a drained one, and `wait_for_merge` waits for its `freed_version`.

Both could ignore such a store. A report's `write_error` does not tell a hung disk from a full one, which must still count.

**Fix.** The report says `cannot_free_blocks` when that write has timed out, and both then treat the store as one that is down. **Cost.** A store that needs over a quarter of a lease for one sync can fill up and refuse writes, instead of limiting the cluster.
