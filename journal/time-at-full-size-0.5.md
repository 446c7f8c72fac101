# Where the time goes at full size: 0.5.0

## The questions

One host saturates at a tenth of these rates, holds a tenth of this tree, and has no network delay.

1. Which rate of `churn` do 1,000 mounts sustain over 2 billion items now, and what ends it (C1)?
2. What does a mount take for each file, against 978bb0fa on the same machines (C4)?
3. What are the first lookup at 40,000 files/s (C2), and the rate of one directory (C3), on 600 mounts?

The layout is that of [the last series](time-at-full-size.md#results-9b0e8d22), so that the tables compare. `populate` needs only 60 client machines, so the others are added afterward.

## Method

5 six-core servers, 16 four-core shard servers and 48 two-core stores: 190 cores. 1,000 mounts on 125 four-core machines, at least 2 ms apart, with default settings and plain release builds. Every figure is from one run.
No run had a wrong answer, an error or a lost host. The series took 436 core-hours. `populate` built 2 billion items in 515 s (hosts: half 487, 90% 498).

The build was 89855a0a. From the third run on, the shard servers also had [the bound on forwarded views](bugs/limits-shard-move-stalls-loaded-cluster.md), and one client machine with 58% steal time had been replaced.
**These machines had 3% steal time, and those of the last series 14%.**

## Sustained

`churn --threads 8 --warmup 180 --duration 300 --keep --verify`. An unlimited run before these created 204,000 files a second for 10 s, with few deletes, and then stalled for 25 s on a shard's move.

| | 130,000 offered | **146,000 offered, with that bound** |
|---|---|---|
| Started a second; with the tail and the last commit | 126,311; 118,126 | 143,668; **143,051** |
| Limit, [as counted before](time-at-full-size.md#method) | 1,350,000 | The same: 9.4 times the result |
| Half of the hosts, 90%, the last had finished, s | 490, 492, 501 | 480, 481, 481 |
| First lookup p50 / p99, ms | 68 / 440 | 67 / 289 |
| `create`; rename into a shared directory; `unlink` of another node's file, p50 / p99, ms | 0.8 / 15; 27 / 359; 59 / 476 | 1.1 / 18; 29 / 254; 61 / 296 |
| Longest call, s | 24.6 | 3.3 |
| Clients: % computing, in the kernel, stolen, idle | 30, 35, 3, 32 | 35, 40, 3, 22 |
| Shard servers: the same | 25, 32, 4, 39 | 29, 39, 3, 29 |
| Stores: the same, and idle for a disk | 12, 42, 6, 36, 4 | 14, 47, 8, 28, 3 |
| The busiest server: % busy; MB/s sent | 62; 25 | 58; 30 |
| CPU µs for each file: caller, mount, shard servers, stores, servers | 415, 1,587, 144, 123, 34 | 391, 1,563, 141, 118, 31 |
| The mount's: FUSE threads, runtime, merge worker | 938, 590, 51 | 920, 589, 47 |
| ms for each file that callers, and the mounts' threads, wait for a core | 4.4; 3.6 | 5.7; 4.4 |
| For each file: FUSE requests, lock requests, shard messages, commits | 18.5, 1.03, 2.4, 0.020 | 18.5, 1.08, 2.5, 0.022 |
| Mean wait, ms: a grant, a revocation, a commit at the leader | 8.3, 13, 30 | 6.4, 12, 18 |
| A caller's ms for each file: local calls; calls that need another node | 11.5; 28.6 | 12.3; 22.6 |
| Largest RSS, MiB: mount, shard server, store, server | 324, 907, 340, 1,297 | 370, 855, 424, 1,870 |
| Unmerged: most GB; second half against the first; oldest commit, s | 12.2; 1.03; 41 | 11.8; 1.01; 37 |

Both were in a steady state, and throttled no commit. **Neither met its offered rate:** 1.35 and 1.11 million files were never started, and in the second one file in a hundred started over 87 s late.

**Where the time goes.** All three groups are near their limit together, at 22 to 29% idle. **Why the last were last.** The second run has no tail. The first stalled three times, and its last host ended 9 s after the others, which was not traced.

Between the two, a restart of all shard servers [stopped the idle cluster for 3 minutes](bugs/limits-restart-of-all-shard-servers-overloads-leader.md).

## Against 978bb0fa on the same machines

`churn --time-scale 0.15`. **The comparison favors 978bb0fa:** it had a new cluster and an empty tree, after 25 s of load. 0.5.0 had the 2 billion items, and its first run began seconds after the sustained one.

| | 600 mounts, 40,500 offered, 15 + 20 s: 978bb0fa | 0.5.0 | 1,000 mounts, 120,000 offered, 25 + 15 s: 978bb0fa | 0.5.0 |
|---|---|---|---|---|
| Files/s with the tail | 40,408 | 39,929 | 113,378 | 115,254 |
| First lookup p50 / p99, ms | 18 / 55 | 21 / 138 | 57 / 442 | 68 / 252 |
| Rename into a shared directory, p50 / p99, ms | 4.7 / 24 | 5.2 / 31 | 10 / 83 | 24 / 159 |
| CPU µs for each file: the mount; its FUSE threads; its runtime | 1,787; 1,130; 613 | 2,591; 1,175; 1,345 | 1,873; 1,324; 524 | 1,791; 1,124; 638 |
| Shard servers; stores | 199; 161 | 266; 238 | 156; 100 | 176; 113 |
| For each file: FUSE requests, shard messages, revocations | 17.8, 2.4, 0.51 | 20.1, 5.3, 0.58 | 26.8, 2.5, 0.51 | 22.4, 3.0, 0.65 |

**This shows no gain at full size.** So most of the step from 95,000 to 143,000 files/s is probably the machines'; 978bb0fa had no sustained run here. What is ours is that a shard's move no longer stalls the cluster.
The 5.3 messages of the first pair are presumably the expiry of the sustained run's locks on all 1,000 mounts, which would also explain its runtime threads. That was not checked, so a regression is not excluded.

`shared-directory` on 600 mounts with six threads, 8 + 15 s, started 23,656 files a second, or 19,739 with the tail. A create took 41 ms.

## 24 mounts on one host

A dedicated 32-core EPYC virtual machine with Linux 6.18, plain release builds, one caller on each mount, three alternating runs. MooseFS has three copies and syncs no metadata. Each of its runs of `pipeline` had 6 to 16 wrong answers or errors,
and two of `demultiplex+f` had 2. logmerge had none. `churn` ran 5 + 5 s with `--time-scale 0.03`, `private` and `fsync` 2 + 3 s with 0.01, `shared-directory` and `pipeline` 4 s, and each trace and mix 2 s.
The mixes are those of `scripts/benchmark-workflows`; **no author of a change had seen the last three**. `cpu` is the mounts' time, `fl` the first lookup, and `+f` adds `fsync`. Ratios are of medians.

| Workload | MooseFS | 978bb0fa | 14ca220f | ÷ 978bb0fa | ÷ MooseFS |
|---|---|---|---|---|---|
| churn, files/s | 1485; 2055; 2072 | 4566; 4571; 4574 | 6403; 6585; 6041 | 1.40 | 3.12 |
| churn `cpu`, µs/file | 2301; 2062; 2051 | 2249; 2149; 2219 | 1726; 1669; 1774 | 0.78 | 0.84 |
| churn `fl`, p50/p99 ms | 1.4/2; 1.3/2; 1.2/2 | 6.8/15; 6.8/18; 6.8/15 | 5.8/12; 5.9/12; 6.2/12 | 0.87/0.80 | 4.54/6.00 |
| private, files/s | 1471; 1667; 1806 | 13295; 14201; 12474 | 11181; 13217; 11090 | 0.84 | 6.71 |
| private `cpu`, µs/file | 2114; 1879; 1773 | 1522; 1486; 1537 | 1389; 1438; 1303 | 0.91 | 0.74 |
| shared-directory, files/s | 1916; 1929; 1994 | 2541; 2679; 2622 | 2700; 2788; 2755 | 1.05 | 1.43 |
| shared-directory `fl`, p50/p99 ms | 0.4/1; 0.4/1; 0.4/1 | 3.8/8; 3.6/8; 3.7/8 | 4.0/9; 3.7/9; 3.9/8 | 1.05/1.12 | 9.75/9.00 |
| pipeline, files/s | 1298; 1425; 1439 | 3251; 3545; 3546 | 3655; 3851; 3769 | 1.06 | 2.64 |
| pipeline `fl`, p50/p99 ms | 1.1/2; 1.1/2; 1.1/2 | 4.1/17; 3.9/17; 3.8/17 | 3.7/19; 3.6/21; 3.5/18 | 0.92/1.12 | 3.27/9.50 |
| fsync, files/s | 1639; 1723; 1883 | 5403; 5747; 5820 | 5828; 6197; 6023 | 1.05 | 3.50 |
| snakemake trace, calls/s | 24563; 2088; 2560 | 78285; 79250; 84563 | 84832; 75569; 84440 | 1.07 | 3.4, against its best run |
| cwltool trace, calls/s | 54377; 54527; 55264 | 41079; 45073; 42575 | 48037; 50001; 46738 | 1.13 | 0.88 |
| toil trace, calls/s | 29275; 31517; 32694 | 54691; 56187; 57827 | 55358; 55538; 52884 | 0.99 | 1.76 |
| nextflow mix, tasks/s | 224.5; 225.5; 233 | 500; 547.5; 525 | 572.5; 576.5; 541.5 | 1.09 | 2.54 |
| nextflow+f mix, tasks/s | 215.5; 216; 230.5 | 470.5; 511; 510 | 518.5; 537; 499 | 1.02 | 2.40 |
| snakemake mix, tasks/s | 330; 340.5; 350 | 525.5; 566.5; 533 | 585.5; 577; 570.5 | 1.08 | 1.69 |
| snakemake+f mix, tasks/s | 325.5; 313; 346 | 448; 476.5; 440 | 479; 495; 486 | 1.08 | 1.49 |
| demultiplex mix, tasks/s | 244.5; 235.5; 251 | 515.5; 545.5; 521 | 531; 572.5; 550.5 | 1.06 | 2.25 |
| demultiplex+f mix, tasks/s | 237.5; 243.5; 241 | 452; 481; 431 | 461; 478; 480 | 1.06 | 1.98 |
| cromwell mix, tasks/s | 248.5; 290; 265.5 | 438.5; 453; 437 | 482.5; 501; 508 | 1.14 | 1.89 |
| cromwell+f mix, tasks/s | 254.5; 265.5; 271 | 414; 421; 392.5 | 432; 440.5; 431.5 | 1.04 | 1.63 |
| toil mix, tasks/s | 320; 331; 328.5 | 411.5; 433.5; 407 | 439; 471.5; 453.5 | 1.10 | 1.38 |
| toil+f mix, tasks/s | 312; 320.5; 330.5 | 334; 347; 313.5 | 364; 375; 362 | 1.09 | 1.14 |
| joint-calling mix, tasks/s | 419; 446; 460 | 825.5; 866; 811.5 | 895; 957.5; 884 | 1.08 | 2.01 |
| joint-calling+f mix, tasks/s | 416; 459.5; 471 | 669; 685; 651.5 | 715; 743; 724.5 | 1.08 | 1.58 |

**`private` lost 16%.** That was not traced; the suspect is [the follower's new rule](request-cpu-time.md), which helps `churn`. Much of `churn`'s gain is from [short-lived directories](sibling-directories.md), which 600 mounts with full lifetimes rarely share.

## The targets

| | Must | Measured | Result | What stands in the way |
|---|---|---|---|---|
| C1 | 140,000 files/s | 143,051 | Met, on faster machines | For 400,000: the CPU time of clients, shard servers and stores alike |
| C2 | 20 / 120 ms | 21 / 138 | Missed | Four round trips for a directory's first walker. 978bb0fa had 18 / 55 on an empty tree |
| C3 | 40,000 creates/s | 23,656 | Missed | [The kernel's directory semaphore](hot-directories.md), held during a lock request |
| C4 | 0.6 of the mount's time; 400 MiB | 0.96 at 120,000 files/s, and 0.78 on one host; 373 MiB | Time missed, RSS met | [A request costs 50 µs across cores and 15 µs on one](request-cpu-time.md), and none can be omitted safely. [A profile-guided build](runtime-threads.md) saves 9 to 16% |
| H2 | 4x; 3.5x; 2x | 3.1x; 2.6x; 1.4x | Missed | A first lookup takes 4 to 6 ms, against 0.4 to 1.3 in MooseFS, which makes nothing durable |
| H3 | No unseen mix below 1x | 1.14x to 2.0x | Not established | These mixes are easier than the earlier ones: 978bb0fa is above 1x on them too. The cwltool trace is still at 0.88x, and the earlier mixes were not rerun. See [the obstacles](workflow-mixes.md#what-stands-in-the-way) |
