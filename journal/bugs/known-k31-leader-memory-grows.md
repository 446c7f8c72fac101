# The leader's memory grew under hand-offs

K31. A model reproduced it with `bench churn --clients 4 --rate 1500` and `raft_log_size=8MiB`, and sampled the leader's heap. Its anonymous memory, in MiB:

| Minute | 6 | 10 | 15 | 20 | 25 | 31 |
|---|---|---|---|---|---|---|
| Before, a release build | 177 | 235 | 284 | 313 | 356 | 430 |
| After, a debug build | 174 | 193 | 197 | 216 | 222 | Not run |

**Cause.** The 64 partitions of a shard's item cache share 128 MiB, but each eviction queue kept its largest allocation. Clients move through the inode groups, so the queues grew in turn.

**Fix.** A queue shrinks when it is under a quarter full. **Test.** `partition_frees_its_queue_when_another_one_has_used_the_capacity`. **Cost.** Reallocations.

The remaining growth, about 2.5 MiB a minute, was not explained. The followers grew by 9 and 15 MiB in those 19 minutes.
