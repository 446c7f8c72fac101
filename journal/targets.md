# The targets of 0.4.0, as measured

"Must" was set at 0a3338e. MooseFS has three copies, syncs no metadata and gives stale answers. Only C1 is a sustained figure.

| | Measure | Must | Measured | Result | Commit and entry |
|---|---|---|---|---|---|
| | **Separate machines** | | | | |
| C1 | `churn`, sustained, on 1,000 mounts over 2 billion items, files/s | 200,000 | 95,000 | Missed | 9b0e8d22, [runs](time-at-full-size.md#results-9b0e8d22) |
| C2 | First lookup at 40,000 files/s on 600 mounts, p50 / p99, ms | 18 / 45 | 49 / 382, in a short run. ea211b9 had 22 / 180, in a longer one | Missed | The same |
| C3 | Creates a second in one directory | 40,000 | 19,700 started, and 11,300 with the time to finish them | Missed | The same |
| C4 | A mount's CPU time for each `churn` file; its RSS | 0.9 ms; 400 MiB | 2.0 ms; 285 MiB | CPU time missed, RSS met | The same |
| | **24 mounts on one host, against MooseFS** | | | | |
| H1 | `private` | 10x | 8.0x, not in a steady state | Missed | 74884ad6, [runs](one-host-final-0.4.0.md#24-mounts-against-0a3338e) |
| H2 | `churn`; `pipeline`; `shared-directory` | 6x; 5x; 4x | 2.4x; 2.5x; 1.4x | Missed | The same |
| H3 | Traces and unfamiliar mixes, geometric mean | 2x, with none below 1x | 1.9x: traces 1.4x, mixes 2.3x. cwltool and `mail` are at 0.86x and 0.85x | Missed | The same |
| | The mixes with `fsync` | 1.2x | 1.8x, with `mail` at 0.88x. These are new mixes, on which 0a3338e has 1.05x. No trace has such a variant | Met | The same |
| H4 | `append`; its longest call | 2x; 0.5 s | 0.7x; 0.27 s | Rate missed, call met | The same |
| | **One mount** | | | | |
| H5 | FUSE requests for each `private` file | 16 | 15 | Met | 8930cf11, [runs](one-host-final-0.4.0.md#one-mount) |
| H6 | `private` with 16 threads, against 0a3338e | 3x | 2.6x | Missed | The same |
| H7 | Warm 4 KiB reads, time relative to ext4 | 2x | 1.2x (1.1 to 1.5) | Met | The same |
| H8 | `ls -lR`; `du`; `git status`, against 0a3338e | 3x | 4.0x; 1.6x; 2.8x. A conda environment and a Python import: not measured | Met only by `ls -lR` | The same |
| | **The library, for each `churn` file** | | | | |
| L1 | Raft records; messages to shards | 0.03; 1.2 | 0.014; 1.15 | Met | 8930cf11, [runs](one-host-final-0.4.0.md#the-library) |
| L2 | Store traffic, merging included | 9 KB | 15.1 KB, in one run with four clients | Missed | b3bf204b, [small-data](small-data.md#changes) |
| L3 | The leader's output with 16 subscribers; apply time | 200 B; 8 µs | 131 and 147 B; 3.5 µs, with 16 shard servers | Met | d9b25a9a, [shard-feed](shard-feed.md) |
| L4 | CPU time of servers and stores; of the client, at saturation | 165 µs; 231 µs | 235 µs with the shard servers; 350 µs, at 15,000 files/s. At saturation: not measured | Missed at that rate | 8930cf11, [runs](one-host-final-0.4.0.md#the-library) |
| L5 | With emulated delays: first lookup p50 / p99; `fsync` p50, ms | 17 / 32; 12 | 25 / 43; 8.8 | Lookup missed, `fsync` met | The same |
| L6 | Clients without a fence; files/s; first lookup p99 | 4,000; 40,000; 100 ms | 4,000; 21,361; 784 ms | Clients met, the rest missed | 98a340fc, [four-thousand-clients](four-thousand-clients.md) |
| | **Failures, on 8 mounts at 1,000 files/s** | | | | |
| F1 | Longest call after a mount is killed | 1 s | 0.03 s | Met | be05b68f, [runs](one-host-final-0.4.0.md#faults-and-merging) |
| F2 | Time below half of the rate after a client is cut off; the leader and a client | 3 s | 0 s; 12 to 13 s | The first met, the second missed | The same |
| F3 | The same after two stores die; two witnesses | 5 s; 35 s | 0 s; 5 to 6 s | Met | The same |
| F4 | Service after five servers restart and one stays down | 40 s | 6.7 s | Met | The same |
| F5 | Lost operations and failed calls after a fence, if nobody took the node's inputs or locks | None | With a cut of 15 s: not measured. With a lease of 3 s and cuts of 4.5 s under `pipeline`, 13 of 20 fences were clean, and none dropped a change | Not established | 56b6684d, [unseen-replays](unseen-replays.md#measurements) |
| F6 | A remote `stat` while its creator streams over 1 Gbit/s | 0.3 s | 0.10 to 0.15 s | Met | c0e5e89c, [drain-limit](drain-limit.md) |
| | **Merge and size** | | | | |
| M1 | A worker's peak RSS | 40 MiB | 29.9 to 39.8 MiB, in one run | Met, with no margin | be05b68f, [runs](one-host-final-0.4.0.md#faults-and-merging) |
| M2 | Cold lookups at 3,000 trees, against none | 2x | At most 1.85x at p50, and 1.37x at p99 | Met | 183e2ffb, [runs](one-host-final-0.4.0.md#lookups-with-a-backlog) |
| M3 | Files' worth of log merged a second by 64 workers | Twice C1 | 256,000, by the workers of 640 mounts. With 64 dedicated ones: not measured | Twice the measured C1, but not twice its target | 9b0e8d22, [runs](time-at-full-size.md#short-runs) |
| M4 | Bytes for each empty file; after deleting 9 in 10 | 13; 28 | 12.2; 27.2 | Met | be05b68f, [runs](one-host-final-0.4.0.md#faults-and-merging) |
| M5 | Merge bytes written for each scattered delete | 1.5 KiB | 1,020 | Met | The same |

For L2, F5 and F6, the commit is the last one that changed the entry.
