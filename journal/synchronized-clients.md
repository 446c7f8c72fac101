# The tail of a first lookup: clients that act in the same instant

## Problem

On 600 mounts the p99 of a first lookup was 375 ms at a median of 30 ([time-at-full-size.md](time-at-full-size.md)). An earlier build had reached 72 ms.

## How it was found

One 32-core host ran 600 library clients of four threads in six processes, at 12,000 files/s, with 4 ms round trips and 2 ms syncs. It had 5 servers, 16 shard servers, 48 stores and 100 workers,
and was 70% busy. The p99 of each second was 60 to 110 ms, except for two seconds in every ten, which had 150 to 400. With 80 mounts and 8 stores there was no such peak.

Each client sends an empty read to every store once in a lease, so that `status` can show a partition. Clients that start together did that together: 28,800 requests at once. The build with 72 ms had no such probe.
Renewals had the same flaw. They carry the idle releases to every shard host, and had a random phase only on relayed sessions, which had since become rare. After a failover all clients reconnect within 0.3 s.

## Change

A client shortens the first period of both by a fraction that follows from its id, so 256 consecutive ids cover the period evenly. That replaces the random phase, and leaves the timing of a small cluster as it was.

| One run each, same host and binary; ms | Before | After |
|---|---|---|
| First lookup p50 / p99 / longest | 48 / 170 / 472 | 48 / **73** / 137 |
| `unlink` of another node's file | 32 / 154 / 434 | 32 / **61** / 111 |
| Rename into a shared directory | 7 / 52 / 365 | 6 / 24 / 57 |
| The highest p99 of one second | 398 | 102 |

An earlier run of the old code gave 51 / 172 / 518. The two phases were measured only together; the peaks had the period of the probes.
**On one host the burst competes for shared cores, so this does not prove that it was the whole tail on separate machines.**

| Other option | Why not |
|---|---|
| Probe one store at a time, at a fixed rate | The requests would not grow with the stores, but the time until `status` shows a partition would. The probes also keep the connections open that the next segment needs |
| Skip a store that has just answered | It saves a few of 48 |

## Wrong guesses

| Guess | Measurement |
|---|---|
| Merging, since the peaks came 2 s after each cut | Both have a period of 10 s. In the next run they came at another phase |
| A mount's worker queues its 12 MiB of writes in front of that node's lock messages | 16 mounts, each behind a router with a FIFO link of 1 Gbit/s, at 4,800 files/s: first lookup 31 / 67 ms. With at most 1 MiB in flight it was 31 / 69, and tasks took 18% longer. A simulated link showed no difference either. Not kept. The emulated round trip is not TCP's own, so a real path may allow larger windows |
| Moves of shards | There was none in the timed phase of the 600 clients. On 80 mounts, one raised the p99 of its second from 45 to 83 ms |
| Credit; the wait for optional revocations | Of 129 operations on 80 mounts that waited over 50 ms, none waited for credit, and none for more than 102 ms for a grant |

## What remains

The second of a cut has a p99 of about 100 ms against 60, and 92 against 45 on 80 mounts. A commit in flight is refused and written again, and the next is not pipelined after a tree's first record.
Nothing was changed for that, since a hand-off that the intent log serves waits for no commit record.
