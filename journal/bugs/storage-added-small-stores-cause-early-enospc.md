# A client that started before small stores were added gets an early `ENOSPC`

Open. A model predicted it as a limit of [the fix for K39](known-k39-small-store-causes-early-enospc.md).
In `storage/added-small-stores-cause-early-enospc`, a cluster grows from three to nine stores of 64 MiB. `df` shows 120 MB, and writes usually fail after 45 MB.
A mount that starts after the addition wrote 119 MB.

**Cause.** A writer derives its segment size from `cluster.toml` when it starts. So it keeps segments of 64 MiB, one of which fills its three stores.

No fix was attempted.
