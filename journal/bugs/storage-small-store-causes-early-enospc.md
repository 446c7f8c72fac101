# One segment filled a small store, and caused an early `ENOSPC`

This was the known issue K39. In `storage/small-store-causes-early-enospc`, two of four stores have 64 MiB. `df` showed 75 MB, and writes failed after 42 MB.

**Cause.** A writer put 64 MiB into one segment, and thus on the same three stores. A segment moves only whole, so one that fit on no other store could not be rebalanced.

**Fix.** With more than three stores, a segment ends at 1/128 of the smallest configured capacity, between 512 KiB and 64 MiB.

**Cost.** Such a cluster with a store below 8 GiB has more segments in its ledger.

**Limits.** `ENOSPC` still comes early if a merge that would free space takes over three leases, which is the documented bound of that wait.
