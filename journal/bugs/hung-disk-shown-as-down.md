# A store with a hung disk was briefly shown as down

`store_with_a_hanging_disk_is_degraded` found it, after allocations began to wait for the witnesses and so changed its timing.

**Cause.** The write of `log-position` that precedes a free timed out twice in a row, which left half a lease without a report.

**Fix.** The store reports between the two. **Cost.** None.
