# The stores' traffic on `churn`

## Problem

At 120,000 files/s, 40 two-core stores must carry whatever a 1 KiB file costs. A scale model gave the bytes: six library clients at 120 files/s each, as each of 1,000 would have,
with full lifetimes, over 40 s after 185 s of warm-up (f2a1574). A commit had 11 files.

| `log_node_size` | Log trees, per replica | Merge writes, per replica | Merge reads | All transfers |
|---|---|---|---|---|
| **4 KiB** | 2,613 | 3,531 | 5,796 | 24,200 |
| 2 KiB | 2,202 | 3,548 | 5,872 | 23,100 |
| 1 KiB | 2,108 | 3,571 | 5,918 | 23,000 |

That is 72 MB/s for each store, about one of its two cores. We had expected the copied paths of the log trees to dominate, but merging is two thirds: a long-lived file's leaf is read in each of
twelve rounds, and copied whenever an eighth of it has died. Smaller log nodes save 5% and add a level to each lookup, so they stay.

Packets and syncs are no limit: a commit is one request to each of three stores, and a store covers all queued requests with one sync. Nor is the leader's part. The planner's inputs take 0.17 s
off the apply thread, a cut and a retirement 1.1 ms each, and all ledger reads 5% of a core (`measure_apply`).

## Changes

**Pacing.** With a worker on every mount, all tasks of a round started at once, so ten seconds of merge traffic came as fast as the stores could take it. In an
[earlier run](merge-trade-offs.md#the-inline-data-threshold), first lookups took 107 / 275 ms (p50 / p99) during a drain and 32 / 55 without one. A routine round now starts its tasks evenly over 7.5 s.
Limiting the number of running tasks instead would need the workers' speed, and could let a backlog grow. A start time can delay a round by at most those 7.5 s.

**Later rewrites.** Rewriting a leaf at half instead of an eighth [had saved](merge-trade-offs.md#rewriting-leaves-against-leaf-deltas) 36% of merge writes, and was rejected because deleted files could then keep half of a full file
system. It now applies only while the stores are busy and at most half full, so they can keep a quarter at worst, and a quiet cluster is unchanged.

Both together, timed alternately on a quiet 32-core machine, three runs each: 128 library clients of three threads, six stores, 24 workers and two shard servers, with
`bench churn --rate 15000 --time-scale 0.2 --warmup 28s --duration 30s`. The bytes are the second change's. We attribute the latency to the first, but did not time it alone.

| | First lookup p50, ms | p99 | Merge writes, MB | Merge reads | Most unmerged MiB |
|---|---|---|---|---|---|
| 804d7c2 | 7.0, 8.0, 7.7 | 54, 54, 50 | 790 | 1,245 | 435 |
| e998bc9 | 9.2, 7.3, 7.9 | 20, 13, 14 | 632 | 1,303 | 729 |

**Longer rounds.** On separate machines, 24 stores were 45% busy at 45,000 files/s (804d7c2), which leaves 40 little slack at 120,000. So busy stores also double the merge interval.
By arithmetic that saves another fifth of the transfers, for twice the unmerged bytes. It was not measured by itself. A default of 20 s would have slowed the return of space on every cluster.

Two smaller changes rest on arithmetic alone. A new leader also paces the round that it resumes on busy stores. And a sync that covers a commit takes at most 1 MiB of large requests instead of 4, which is 5 ms
instead of 19 at 220 MB/s.

**Not changed:** `inline_data_limit=512B` would cut the transfers to about a third, but doubles the stores' requests, sends each free through Raft, and adds a round trip to each first read.

The series `mass-delete` and `scattered-delete` were repeated after these changes: 12.3 and 27.5 bytes a file, and 1,031 bytes written for each delete.
