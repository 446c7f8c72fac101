# One host, with the directory cache

This is every run behind the one-host sections of [Performance](../docs/performance.md), which has the commands and the hardware. None was discarded, and logmerge had no wrong answer or error.
Each round ran 0a3338e, then MooseFS (which syncs no metadata and gives stale answers), then the new build. The two series ran on different machines.
Both were noisy: steal time, in parentheses as seconds summed over 32 cores, reached a third of a workload's CPU time.

## 24 mounts

| Runs 1; 2; 3 | 6c7eed8 | 0a3338e | MooseFS |
|---|---|---|---|
| `private`, files/s | 14,230 (24); 12,361 (64); 9,659 (113) | 4,675 (80); 5,531 (24); 6,025 (24) | 1,487 (23); 526 (76); 1,698 (2) |
| `churn` | 4,663 (1); 3,612 (53); 4,414 (41) | 3,652 (8); 3,068 (21); 3,603 (13) | 1,480 (15); 1,490 (9); 1,641 (1) |
| `shared-directory` | 2,609 (1); 1,859 (24); 1,499 (36) | 2,105 (22); 2,150 (12); 2,219 (10) | 1,288 (15); 857 (28); 1,934 (0) |
| `pipeline` | 3,123 (5); 2,071 (42); 1,412 (68) | 1,541 (61); 2,817 (5); 2,909 (4) | 872 (0); 504 (39); 998 (1) |
| `fsync` | 3,108 (2); 2,692 (12); 927 (81) | 2,429 (3); 1,880 (18); 2,216 (5) | 1,800 (3); 481 (53); 1,691 (3) |
| `append`, records/s | 3,648 (0); 3,712 (0); 2,072 (4) | 276 (0); 268 (0); 314 (0) | 4,762 (9); 13,232 (38); timeout after 35 s |
| `append`, longest call, ms | 292; 271; 373 | 257; 292; 277 | 14,227; 112 |
| `churn`, first lookup p50 / p99, ms | 7.4 / 17.7; 10.0 / 29.6; 8.5 / 20.2 | 6.6 / 15.1; 7.4 / 15.3; 6.8 / 14.0 | 1.5 / 3.7; 1.5 / 3.3; 1.4 / 2.9 |
| `shared-directory`, the same | 4.2 / 8.9; 5.7 / 14.4; 6.4 / 21.9 | 4.3 / 20.2; 4.4 / 11.0; 4.4 / 11.0 | 0.5 / 2.1; 0.6 / 3.2; 0.4 / 1.0 |
| `pipeline`, the same | 4.5 / 29.2; 8.5 / 36.2; 12.7 / 43.3 | 8.1 / 50.9; 3.4 / 29.9; 3.5 / 30.4 | 1.1 / 2.1; 2.2 / 7.8; 1.2 / 2.4 |
| Wrong answers | None | None | `pipeline` 14; 10; 12, `append` 1; 1 |

- The medians of `shared-directory` and `pipeline` are below those of 0a3338e, and their quietest runs are above. Steal time orders these runs, so neither a loss nor a gain is shown.
- The first lookup of `churn` is slower at saturation, even in the quiet run, at a higher rate.
- No run of `private` at 6c7eed8 was in a steady state, nor was MooseFS's first, so those rates are too high.

## Traces, one mount and the library

Time ran out early in the third round, so most figures have two runs. `benchmark-one-mount` was edited to time one call instead of three, 1.1 s after the untimed one.
For 0a3338e it reached a timeout of 75 s before the first tree walk was reported; e9f6baa finished the whole script in 57 and 63 s.

| Each run | e9f6baa | 0a3338e | MooseFS |
|---|---|---|---|
| Snakemake, calls/s | 75,411 (3); 72,589 (4) | 33,917 (12); 17,024 (35); 40,979 (3) | 30,839 (2); 16,172 (15) |
| cwltool | 27,620 (19); 37,523 (1) | 31,787 (8); 15,354 (34); 33,962 (4) | 15,098 (1); 12,455 (21) |
| Toil | 33,275 (17); 46,156 (2) | 33,886 (6); 18,090 (32) | 16,676 (1); 11,963 (2) |
| `private`, 1 thread, files/s | 1,267; 1,123 | 361; 413 | |
| `private`, 16 threads, files/s | 10,912; 11,151 | 1,875; 3,273 | |
| The mount's CPU time for each of those files, µs | 741; 724 | 2,879; 2,258 | |
| FUSE requests for each | 15.0; 15.0 | 52.0; 51.8 | |
| Sequential read, s (ext4: 0.10 beside e9f6baa, 0.02 beside 0a3338e) | 0.169; 0.144 | 0.152; 0.122 | |
| 4 KiB reads, time relative to ext4 | 1.5; 1.2 | 21.9; 25.8 | |
| Scan of a mapping, the same | 29.3; 35.6 | 23.5; 40.4 | |
| `find`, `du`, `git status`, s | 0.18, 1.54, 0.32; 0.19, 2.00, 0.33 | | |

The manual has both runs of `measure-hand-offs`. The first `costs` run had 165 s of steal time, and the second 1 s. The worker used no CPU time in the second, so its store traffic probably omits merging.

## Targets

| | Measure | Must | Measured | Result |
|---|---|---|---|---|
| H1 | `private`, against MooseFS | 10x | 8.3x | Missed |
| H2 | `churn`; `pipeline`; `shared-directory` | 6x; 5x; 4x | 3.0x; 2.4x; 1.4x | Missed |
| H3 | Traces, geometric mean | 2x | 2.7x | Not established: MooseFS had calls of 1 to 2 s in runs of 3 s, and a third of its [earlier rate](unfamiliar-workloads.md). No mixes or `fsync` variants ran |
| H4 | `append`; longest call | 2x; 0.5 s | 0.3x to 0.8x; 0.37 s | Rate missed, call met |
| H5 | FUSE requests for each file | 16 | 15 | Met |
| H6 | 16 threads, against 0a3338e | 3x | 5.8x and 3.4x | Met |
| H7 | Warm 4 KiB reads, against ext4 | 2x | 1.5x and 1.2x | Met |
| H8 | Tree walks, against 0a3338e | 3x | 6 to 39 times ext4's time | Not established: no baseline |
| L1 | Raft records; messages to shards | 0.03; 1.2 | 0.10; 1.12 | Records missed, messages met |
| L2 | Store traffic with merging | 9 KB | 11.5 KB | Missed |
| L3 | The leader's output to 16 subscribers; apply time | 200 B; 8 µs | 98 and 111 B; 3.4 and 2.6 µs | Not established: measured with 8 subscribers |
| L4 | CPU time of servers and stores; of the client | 165 µs; 231 µs | 343 and 303 µs; 485 and 346 µs, below saturation | Missed |
| L5 | First lookup p50 / p99; `fsync` p50, ms | 17 / 32; 12 | 36 / 55 to 72; 34 | Missed |

## A third series, after the fixes of the stalls

The first series left open whether `pipeline` and `shared-directory` had become slower. Release builds of 0a3338e and cdaaf8b alternated on another machine of that type, with the same commands and no peer.
No run had a wrong answer or an error.

| 24 mounts, each run | cdaaf8b | 0a3338e | Ratio of medians |
|---|---|---|---|
| `churn`, files/s | 4,414; 4,493; 3,953 | 2,896; 3,559; 3,590 | 1.24 |
| First lookup p50 / p99, ms | 8.2 / 20; 7.5 / 20; 8.9 / 27 | 7.1 / 17; 6.3 / 16; 6.2 / 13 | 1.3 / 1.3 |
| Steal time, s | 12; 0; 23 | 14; 5; 0 | |
| `pipeline`, files/s | 3,141; 3,621; 3,076 | 2,335; 2,909; 2,475 | 1.27 |
| Steal time, s | 5; 0; 8 | 15; 1; 15 | |
| `shared-directory`, files/s | 2,417; 2,646; 2,240 | 2,121; 2,494; 2,195 | 1.10, within the range |
| Steal time, s | 2; 0; 8 | 7; 0; 8 | |

Neither is slower. But a third of the requests gives only a quarter more `churn`, since one thread on each mount mostly [waits for hand-offs](time-at-full-size.md).
