# The leader's memory grew under hand-offs

K31. A model reproduced it with `bench churn --clients 4 --rate 1500` and `raft_log_size=8MiB`, and sampled the leader's heap. Its anonymous memory, in MiB:

| Minute | 6 | 10 | 15 | 20 | 25 | 31 |
|---|---|---|---|---|---|---|
| Before, a release build | 177 | 235 | 284 | 313 | 356 | 430 |
| After, a debug build | 174 | 193 | 197 | 216 | 222 | Not run |

**Cause.** The 64 partitions of a shard's item cache share 128 MiB, but each eviction queue kept its largest allocation. Clients move through the inode groups, so the queues grew in turn.

**Fix.** A queue shrinks when it is under a quarter full. **Test.** `partition_frees_its_queue_when_another_one_has_used_the_capacity`. **Cost.** Reallocations.

## The remaining growth

A heap profile found no leak. The same load ran for 29 minutes on a busy host, which did not sustain the rate. That build had caches of 8 and 2 MiB in place of 128 and 32, so that they filled early,
and used jemalloc's sampling profiler. The leader's live heap in ten dumps, in MiB:

| Part | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| All | 14.1 | 16.4 | 21.4 | 18.5 | 19.5 | 16.0 | 17.4 | 15.0 | 21.4 | 19.5 |
| Commands in the Raft log | 1.8 | 4.1 | 6.4 | 2.9 | 5.9 | 2.1 | 4.9 | 2.4 | 4.1 | 2.5 |
| `Ledger::recent_changes` | 0.1 | 0.5 | 0.6 | 0.8 | 0.8 | 0.8 | 0.9 | 0.9 | 1.0 | 1.0 |

The log grows until each snapshot, and the ledger keeps at most 262,144 changes. Anonymous memory was between 39 and 49 MiB from minute 7 on.
An unchanged release build beside it had 164 MiB in minute 10, 187 in minute 32 and 220 in minute 43, while the load rose: its main tree grew from 103,000 items to 374,000, and its locks from 10,800 ranges to 26,600.
It stayed between 220 and 227 MiB from minute 39 to 54, although the load kept rising. Its heap was not profiled.
