# Lock shards on separate machines

The machines are those of [separate-machines.md](separate-machines.md), 2 to 4 ms apart. Every figure is one run with default settings, and the leader was never
chosen. No run had a wrong answer or an error. The short runs scale lifetimes by 0.15 or 0.2. The three series took about 620 core-hours.

## First series: 804d7c2

3 eight-core servers, 12 four-core shard servers, 24 two-core stores, 50 four-core client machines, and an empty tree.

| Clients | Workload; offered per second | Started per second | First lookup p50 / p99, ms |
|---|---|---|---|
| 600 library, no workers | `churn`; 40,500 | 40,536 | 51 / 94 |
| 1,000 library, no workers | `churn`; 121,000 | 113,608 | 139 / 734 |
| 600 library, no workers | `shared-directory`; 21,000 | About 10,000 until its shard was split, then 23,048 while it caught up | 84 / 346 |
| 600 library, no workers | `pipeline`; 1,500 tasks | As offered | 63 / 885 |
| 600 library | `churn`; 40,500 | 40,562 | 37 / 86 |
| 400 mounts | `churn`; 48,000 | 48,006 | 43 / 136 |

The limit was packets on the shard hosts: 2.2 messages a file, twice what one leader had needed. The two followers both relayed commits and hosted shards, and
their grants took twice as long. A relayed commit took 19 ms against 11 at the leader. So commits became direct, and followers lost their shards.

## Second series: 08b0916

5 six-core servers, 24 three-core shard servers, 48 stores, and 125 five-core client machines.

| Mounts | Workload; offered per second | Result |
|---|---|---|
| 600 | `churn`; 40,500 | As offered; first lookup 23.7 / 87 ms |
| 600 | `fsync`; 25,000 | 24,588 |
| 600 | `pipeline`; 2,100 tasks | All started; 1,897 with the time to finish them |
| 600 | `append` | **52**. All mounts queued for the lock at the start |
| 1,000 | `churn`; 121,000 | **55,574**. About 100,000 at first, then a collapse: the shard map changed every 1 to 2 s |
| 1,000 | `churn --observers`; 121,000 | **None** for 20 s. One shard lost each new host before it had recovered |
| 600 | `churn`; a shard server is cut off | About 1.5 s of work lost |
| 600 | Then the leader and a client machine | **Below half of the rate for the remaining 25 s** |

[lock-shards.md](lock-shards.md) and [shard-servers.md](shard-servers.md) have the fixes. They were measured only together.

## Third series: 1db1048

5 six-core servers, 22 four-core shard servers and 40 two-core stores, which is 198 cores, and 125 five-core client machines with 8 mounts each.
125 library clients built 200 million items in 38 s.

| Run of `churn` on 1,000 mounts | Threads | Offered | Files/s | Backlog growth | First lookup p50 / p99, ms |
|---|---|---|---|---|---|
| 200 + 300 s | 6 | 121,000 | **118,969** | 0.95 | 146 / 696 |
| 185 + 300 s, after the first | 12 | 122,000 | 121,521 | 1.00 | 166 / 617 |

In the first run some threads fell up to 77 s behind, so the second had more. Both ran with `--keep --verify`. `fsck` was then clean on 253 million items, in 249 s.

**There is little headroom.** In a 5 s sample of the first run, a commit took 102 ms at the leader, against 11 ms at 40,000 files/s in the first series. The leader
sent 67 MB/s before the tunnel, mostly the log to 12 shard servers and 4 followers, and made 100 Raft entries a second. With `MAX_UNCOMMITTED_BATCHES` at 8 that
suggests 80 ms for each entry's replication, so its network is the first suspect; that was not tested. Stores were 49 to 80% busy, shard servers 52 to 69%, and clients 38 to 79%.
In one interval of each run, early in the warm-up, the median lookup was only 35 to 38 ms.

| Short run | Result |
|---|---|
| `append`, 600 mounts | 25,416 a second |
| `churn --skewed`, 1,000 mounts, during `fsck` | 118,707 files/s; 121,207 started |
| `churn --observers`, the same | **87,000, 111,000, 102,000 and 92,000** in four intervals of 10 s. Every host had a blocked thread, the longest call grew to **43 s**, and the run was ended after 65 s without a report |
| `churn` at 40,500 on 600 of the mounts, during `fsck` | First lookup 27.7 / 72 ms. The mount processes, 360 idle ones included, used 2.1 ms a file and at most 379 MiB |
| The same; a shard server gets 100 ms of delay | No second below 40,000. The delay probably hit a host with little load: p99 rose only in one interval |
| The same; the leader and a client machine are cut off | Thousands of files in each second: 38, **12, 4**, 97, 32, 52, 42. 53 calls waited for the fence, up to 12.5 s |

The stall with observers is not diagnosed. The shard map was stable, and mounts logged "earlier moves of directories are stalled" 370 times. Linux runs one rename
between directories at a time on each mount, and this load needs 18 a second on each, so starvation on that mutex or on move locks is the guess.

## Power loss: 309db19

3 servers, 3 shard servers, 4 stores and 6 mounts on 13 machines ran `faults workload` for 130 s. Power was cut on all stores, on all servers, on all shard servers, and then on
all of those and a client machine together. A shard server and a client machine were also cut off for 15 s. The history had 194,948 operations, 4 fences and no violation at a skew
bound of 10 ms; the offsets spanned 5 ms afterward. `fsck --read-data` was clean. Simulation seeds 0 to 9,999 pass at the same commit.

## Not measured

Throughput against the number of shard servers; adding and removing one under this load; the worst day with 3,000 waiting trees; `private`;
`shared-directory` on mounts; and a delayed leader, follower or store.

## Mistakes

- Library clients run no merge worker, so the first four runs built a backlog of 18 GB.
- Two benchmarks in a row on one coordinator port refused each other's hosts, twice.
- The second series' failure run was ended by its own timeout, after the servers' logs had been copied.
