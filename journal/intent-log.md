# The client's side of the intent log

## Problem

At 600 mounts, callers spent 83% of their time in hand-offs, and each waited 23 ms for a whole commit: stores, Raft and witnesses in series. An `fsync` took the same three steps.
[The model](intent-log-model.md) had shown that one step can suffice, and [the seal](intent-log-seal.md) covers the leader. This entry is about how a client cuts records, and when it does not use them.

## Where recorded changes live

| Option | Cost | Chosen |
|---|---|---|
| Each record freezes a transaction | Every lookup searches one layer for each record, or the layers are merged after each. The commit has to join hundreds of transactions | No |
| A third, "recorded" layer | Each record moves its changes once. Every rule about frozen transactions, early releases and released blocks needs a third case | No |
| **A record copies from the open transaction** | Each item shard keeps the keys that have changed since the last record, and a change remembers that its key was recorded | Yes |

Only the last was built. The commit task is unchanged but for one number, a client that never syncs tracks nothing, and a fallback is merely the request for a commit that has everything anyway.
What is split at a record is the handle that callers wait for, and the replay log.

Three details needed thought:

- **A deletion within the transaction** normally leaves nothing. After a record, the next record needs a marker, or a seal would bring the file back. The commit does not, but a
  transaction that cancels out sends no record and so would never supersede its intent records. The marker is kept in both.
- **A commit in flight.** A record that follows it may depend on it. Waiting for its outcome before the append adds a store write to those syncs. Instead, a commit with unrecorded changes takes a
  record number that no block has. The seal's rule of a gapless prefix then covers it, and the append overlaps the commit.
- **Data blocks.** A record has a chunk's new bytes inline, up to 32 KiB, so that 4 KiB pages with `fsync` take records. The commit still writes a block. So the two forms of that item differ,
  which has two consequences: it is never transferred to a reader, and no record changes a chunk for which a commit in flight writes a block, since it could not release it.

## Slow stores

A record needs three stores and a commit two. A timeout cannot decide that a record has failed, and need not: after 50 ms the client starts a commit too, and the first to finish acknowledges.
Only if the commit wins is the segment given up. So a cluster whose disks are all slow keeps its records, and one slow store loses them. The delay follows the shortest recent commit record, for slow disks.

The leader avoids stores that it knows to be down. For a store that only this client cannot reach, the client backs off from 1 to 16 s.

## Measurements

`scripts/measure-hand-offs --warmup 15 --duration 12`, library clients, one quiet host with 32 cores, three alternating runs of each build. "After" includes the shared releases on records.
The latencies have 4.3 ms round trips and 2 ms added to each sync.

| | 98a340fc | After |
|---|---|---|
| Raft records for each `churn` file, 300 clients, 15,000 files/s | 0.099 to 0.101 | 0.013 |
| Messages to shards | 1.19 to 1.24 | 1.19 to 1.23 |
| Store traffic, bytes | 9,053 to 9,099 | 9,014 to 9,464 |
| The leader's output, bytes | 112 to 114 | 57 to 59 |
| CPU time of the servers; the stores; the clients, µs | 85 to 90; 108 to 115; 386 to 430 | 48 to 49; 93 to 95; 396 to 444 |
| `fsync` p50; p99, ms | 32.9 to 34.1; 47 to 51 | 8.8 to 9.2; 33 to 35 |
| First lookup p50; p99, ms | 33.8 to 34.9; 47 to 56 | 25.2 to 25.3; 42 to 46 |

The `fsync` row is the writer's gain alone. The others need the shared releases too. The run is too short for much merging, so its store traffic is below that of a long one.

## Failures on the way

- The general simulation took 55 records in 40 seeds at first: its threads sync in 4% of their requests, and a client opens a segment only at its second sync within a lease. Raising that to 30% gave 228 records, of which a seal published one, since other
  clients force a commit at once. Two seeds in five now have a workload of private appends with syncs: 727 records, 16 of them sealed.
- `merge finalize` and `merge wait` missed changes that had been synced, though the manual promises them after `sync MOUNT_POINT`. A requested cut now revokes the open segments first, and fences nobody for that.
- Three scenarios used an `fsync` loop to fill the Raft log or to make log trees. One never ended, and an expected failure passed. They now turn the intent log off. Any test that takes `fsync` for a request to the leader has this problem.
- Reading the code showed that a client whose shard host is replaced looks in a view for directory moves and changes of owner whose announcement it may have missed. A view lacks records, so such changes take commits.

## Not done

- An `fsync` loop on one growing chunk writes that chunk's uncommitted bytes again in each record, up to 32 KiB. Extents as deltas would need a seal that understands chunks.
- The changes that a commit in flight has in no record delay the acknowledgement of later records by the rest of that commit. A last record before each commit would hide that, for more store traffic.
