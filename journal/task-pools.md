# Connections on one thread until it falls behind

## Problem

A shard server at 40% of one core switched threads 1.6 times for each file of `churn`, though it received only 1.2 packets. A quarter of its samples were in parking and waking
threads. tokio's multi-threaded runtime wakes a second worker whenever two tasks are runnable, and that worker wakes a third when it finds work.

## Options

| Option | Outcome |
|---|---|
| One runtime thread | 21 to 26% less CPU time in a prototype, but a store would decrypt all its streams on one core |
| Each connection on one of several single-threaded runtimes | Not built. A revocation or a grant goes to another connection, and so would wake another thread most of the time |
| Blocking surplus workers in tokio's unpark hook | Not built. tokio counts such a worker as searching, and would then wake nobody for a task from outside |
| **One home thread, and overflow to the ordinary runtime** | Chosen. It is decided at each wake-up, from the durations of the tasks' recent polls |

The decision uses time and not the queue's length, since four streams of file data saturate a core with a queue of four. Sessions and shards have separate pools, so a long lock
operation delays no lease renewal. Raft, the shard reports and the probes keep their own threads. A simulation polls each future in its caller, so its schedules are unchanged.

## Measurements

`scripts/measure-hand-offs --phase costs --warmup 6 --duration 10`: 300 library clients offer 15,000 files/s to six shard servers, on one 32-core virtual machine. µs of CPU time for each
file in three alternating runs; the third had much steal time. The second row also has the feed by shard, and each later row adds one change to it.

| Build | Client | Servers | Shard servers | Stores | All but the client |
|---|---|---|---|---|---|
| 5d7a3f18 | 431; 361; 431 | 86; 85; 94 | 169; 164; 176 | 151; 146; 151 | 407; 394; 420 |
| Without pools | 388; 359; 514 | 92; 85; 94 | 147; 141; 170 | 154; 146; 138 | 393; 373; 402 |
| With pools | 378; 371; 546 | 81; 80; 82 | 106; 102; 139 | 119; 117; 118 | 307; 300; 339 |
| With the four small changes below | 368; 355; 396 | 84; 80; 86 | 106; 103; 117 | 121; 117; 125 | 312; 300; 328 |

Pools save 16 to 22%, as one runtime thread did. Servers and stores are at 0.77 times their former cost, and the client at 0.85 to 0.98; the targets were 0.5 and 0.6.

| | 5d7a3f18 | With pools |
|---|---|---|
| Saturation with 200 clients and one shard server, files/s | 46,300; 54,600; 28,600 | 57,900; 55,000; 31,600 |
| There, the client, µs | 339; 299; 408 | 287; 294; 378 |
| There, all but the client, µs | 204; 175; 250 | 150; 151; 214 |
| One mount writes and syncs 1 GiB, s | 2.10; 2.08; 2.41 | 1.97; 2.20; 2.31 |
| The same for 500 MB in writes of 100,000 bytes, s | 1.02; 0.98; 1.86 | 1.02; 1.05; 1.08 |
| Four mounts write and sync 512 MiB each, s | 7.2; 8.9; 9.8 | 7.4; 8.7; 15.5 |
| Four mounts read 512 MiB each, s | 1.04; 1.07; 1.03 | 0.96; 1.59; 1.42 |

The right column also has the [drain limit](drain-limit.md). Its second and third runs had 13 and 393 s of steal time, against 1 and 130 s. So it is open whether the last row is noise, or whether
readers wait behind up to 500 µs of other readers' work. A lower `MAX_HOME_BACKLOG` was not tried.

## Small changes

They were timed only together: 3 to 4% of the client's time, 10 to 17% of its memory growth, 1% more store traffic, and nothing for servers and stores.

| Change | Share of the client's profile before | Outcome |
|---|---|---|
| No zstd for the columns of a log leaf below 1 KiB | 2.9 to 3.8% | Kept. It explains the gain by itself |
| An exact search before a range search in the item cache; no search of commits that a view includes; an abandoned log tree leaves its cache | 5 to 6.6%; 1.5% | Kept, as a few lines |
| Keys of 56 bytes, which hold names of 37 instead of 13 bytes inline (the commit "Keep names of up to 37 bytes inside their keys") | 2.4% in `memcmp`, 1.5% in building keys | Reverted: every key grew, and no role gained measurably |
| An idle TLS stream is not polled until its socket is readable (the commit "Poll the stream of a connection only when it has become readable") | About 2%, and 5% of a shard server's | Reverted: no measurable gain |

## Roofline

Estimates for the counts of that run: 1.06 messages to shards, 0.1 commits and 12.9 KB of store traffic for each file, and 500 Raft entries a second. From profiles, a wake-up with its read costs about 18 µs,
a send on loopback 19 µs and a small sync 100 µs. A lock message takes 10.5 µs in [a replay](leader-capacity.md), and a byte about 1 ns.

| Role | Unavoidable for each file | Floor, µs | Measured |
|---|---|---|---|
| Shard servers | 1.05 wake-ups, 0.8 sends, 1.06 lock messages, 3.5 µs for the feed | 49 | 2.1 times that |
| Stores | 0.3 writes and 0.1 witness records, each received, answered and synced; the bytes | 68 | 1.8 times |
| Servers | 0.033 entries, each with three syncs and eight packets; 0.18 session requests; three applies | 39 | 2.1 times |
| Client | 25 µs of operations with warm caches; 1.5 packets each way; 20 µs to encode leaves; the bytes | 113 | 3.2 times |

No function has over 7% of a role's profile in user space. Each process sleeps between messages and then runs with cold caches, which is why the same work takes half the time at saturation.
So half of the former cost needs fewer messages and commits, and not faster code.

| Not built | Estimate |
|---|---|
| A store answers from the thread that has synced | 5 to 8% of its time. The connection's task would run there without a budget, and could starve the disk |
| Direct, asynchronous writes through io_uring | Two of a write's five context switches, and the writeback. Recent blocks would need a cache of their own |
| Several witness records in flight | 2 to 3 ms of an `fsync` of 30 ms with emulated delays, for more syncs. The other steps are 7 ms for the blocks, 8 for Raft, 6 for the witnesses and 4 to reach the leader |

Wrong guess: that `BTreeMap` searches were slow code. They are a few cache misses each, which a hash table would have too.
