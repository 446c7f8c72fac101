# Figures of earlier builds

These are the tables that the manual had up to version 0.3.0. Each names its commit, and none describes [the current build](../docs/performance.md).
Settings are the defaults unless stated, and no logmerge run in them had a wrong answer or an error. Commits up to b1c06c7 cached names in ways that could give wrong answers, so expect lower rates through mounts today.

## Commit f96d6fa

Commit f96d6fa, beside b1c06c7, which let the kernel cache names and attributes and forwarded appends to one client. Both mechanisms could give wrong answers.
A 32-core AMD EPYC virtual machine with 128 GiB, Linux 6.18 and one ext4 disk runs all nodes, and the callers run as root. Each figure is the median and range of
[three alternating runs](cost-of-fixes.md) of release builds. The timed phases last at most 15 s, so these are not sustained figures.
Steal time was at most 1.3% of the CPU time of each build's run, and up to about 7% during a single workload.

```sh
logmerge cluster up DIR --mounts 24 --store-capacity 8GiB    # a new cluster for each workload
run_workload() { logmerge bench "$@" --keep --verify --json --mounts DIR/mnt/*; }
run_workload private --time-scale 0.03 --warmup 5 --duration 5
run_workload churn --time-scale 0.03 --warmup 5 --duration 5
run_workload shared-directory --duration 5
run_workload pipeline --duration 5
run_workload fsync --time-scale 0.01 --warmup 2 --duration 5
run_workload append --duration 5
run_workload replay --duration 6 --trace crates/logmerge-bench/traces/snakemake.jsonl
run_workload churn --observers --threads 4 --time-scale 0.15 --warmup 5 --duration 15    # with --mounts 100
```


| One thread on each of 24 mounts | f96d6fa | b1c06c7 | Ratio |
|---|---|---|---|
| `private`, files/s | 7,070 (6,870 to 7,490) | 25,400 (22,600 to 25,500) | 0.28x |
| `churn`, files/s | 3,440 (3,350 to 3,580) | 7,220 (5,550 to 7,380) | 0.48x |
| `shared-directory`, files/s | 2,570 (2,360 to 2,660) | 3,980 (3,320 to 4,090) | 0.65x |
| `pipeline`, files/s | 2,840 (2,760 to 3,020) | 5,510 (5,140 to 5,630) | 0.52x |
| `fsync`, files/s | 2,430 (2,400 to 2,510) | 4,650 (4,440 to 4,780) | 0.52x |
| `append`, records/s | 351 (342 to 387) | 13,400 (11,600 to 14,200) | 0.026x |
| Snakemake replay, calls/s | 49,700 (48,800 to 52,200) | 120,000 (119,000 to 126,000) | 0.41x |
| First lookup p99 in `churn`, ms | 10.6 (10.3 to 12.6) | 17.2 (12.5 to 17.3) | 0.62x |
| First lookup p99 in `shared-directory`, ms | 7.6 (7.1 to 9.2) | 6.2 (6.2 to 8.7) | 1.2x |
| First lookup p99 in `pipeline`, ms | 28 (26.3 to 30.4) | 23.9 (21.6 to 26.1) | 1.2x |

| `churn --observers` on 100 mounts | f96d6fa | b1c06c7 | Ratio |
|---|---|---|---|
| Files/s | 7,140 (6,860 to 8,320) | 17,900 (17,600 to 18,800) | 0.4x |
| First lookup p99, ms | 148 (135 to 148) | 131 (124 to 134) | 1.1x |
| Longest operation, ms | 1,730 (1,650 to 1,800) | 763 (537 to 768) | 2.3x |

The next table is from two Python programs with one thread: [one for `sync -f`](cost-of-fixes.md#the-program-for-sync--f), whose rate includes the start of that command,
and [one for the other rows](cost-of-fixes.md#the-program-for-one-mount).

| One mount | f96d6fa | b1c06c7 | Ratio |
|---|---|---|---|
| Repeated `stat` of a path of five components, µs | 246 (237 to 274) | 3.59 (3.57 to 3.66) | 68x |
| Cached sequential 4 KiB read, µs | 23.8 (22.1 to 26.4) | 1.42 (1.36 to 1.49) | 17x |
| Cached random 4 KiB read, µs | 25.8 (22.8 to 27.4) | 1.51 (1.44 to 1.56) | 17x |
| Cached sequential 128 KiB reads, MiB/s | 3,060 (2,920 to 3,070) | 5,810 (5,590 to 6,390) | 0.53x |
| Sequential write of 256 MiB with `fsync`, MiB/s | 440 (411 to 472) | 463 (437 to 485) | 0.95x |
| Create a 1 KiB file and run `sync -f`, files/s | 180 (154 to 182) | 252 (227 to 264) | 0.71x |

- **Every workload on several mounts is slower than at b1c06c7.** Each path component costs FUSE requests, and so does each cached `read`.
- **Appends that alternate between mounts cost one commit each.** Give each node its own file if the rate matters.

## Separate machines

5 six-core servers, 22 four-core shard servers, 40 two-core stores, and 125 five-core client machines with 8 mounts each. The main tree has over 200 million items.
The machines are AMD EPYC virtual machines, 2 to 4 ms apart. Their network is a tunnel that uses their own cores, and their processors differ by up to 2x.
Each row is one run, through mounts, of commit 1db1048:

```sh
logmerge bench WORKLOAD --mounts /mnt/* --threads THREADS --rate OFFERED --warmup WARMUP --duration TIMED --keep \
    --host-count HOSTS --host-index INDEX --coordinator HOST:7490
```

| Workload | Mounts × threads | Warm-up + timed, s | Offered per second | Files/s | First lookup p50 / p99, ms |
|---|---|---|---|---|---|
| `churn`, sustained | 1,000 × 12 | 185 + 300 | 122,000 | 121,521 | 166 / 617 |
| | 1,000 × 6 | 200 + 300 | 121,000 | 118,969 | 146 / 696 |
| `churn` | 600 × 3 | 30 + 15 | 40,500 | 40,123 | 28 / 72 |
| `churn --skewed` | 1,000 × 12 | 30 + 15 | 122,000 | 118,707 | 77 / 361 |
| `churn --observers` | 1,000 × 12 | 30 + 15 | 122,000 | **87,000 to 111,000; did not finish** | |

- The sustained runs had a flat backlog, and no commit was throttled or stayed unmerged for over 40 s. `fsck` was clean afterward.
- The short `churn` runs have `--time-scale 0.15`, and ran during that `fsck`.
- **With observers, single calls took up to 43 s.** The probable cause is [a livelock of directory renames](bugs/stress-concurrent-directory-renames-livelock.md).
  Its fix has not been run on 1,000 mounts, and 100 mounts on one host do not stall with or without it.
- A mount uses 1.5 ms of CPU time for each file at 120 files/s, about 2 ms at 67, and up to 379 MiB. The leader used 1.2 GiB.

| Fault under `churn` at 40,500 files/s on 600 mounts | Time below half of that rate | Longest call |
|---|---|---|
| A shard server gets 100 ms of delay | None | 1.1 s |
| The leader and a client machine are cut off | 2 s | 12.5 s: a failover, and then 1.1 leases until those clients are fenced |

The [journal](thousand-mounts.md) has every run, with `fsync`, `pipeline` and `shared-directory` on earlier builds. `private` was
[last measured](six-hundred-machines.md#other-workloads) on version 0.1.0.

## mdtest

Commit 515b1f2 (version 0.1.0) with 24 ranks on 24 mounts of a 32-core host with Linux 7.3, which other work shared at times. Each phase runs on another mount than the one before. The figures
are medians of [three alternating runs](mdtest.md) of `mdtest -F -n 1000000 -W 4 -N 1`, with a `sync` of each mount after each phase.
The shared directory of logmerge and MooseFS is from [a later series](name-prefixes.md#on-mounts) at 965447d, in which logmerge removed 37,100 to 68,200 files a second.

| Create / stat / remove per second | Private directories (`-u`) | One shared directory |
|---|---|---|
| logmerge | 234,500 / 240,500 / 134,500 | 68,800 / 191,000 / 47,300 |
| MooseFS | 15,000 / 35,200 / 15,900 | 9,650 / 22,000 / 9,750 |
| CephFS | 920 / 1,230 / 810 | 1,220 / 1,840 / 1,000 |

## One host

A 32-core AMD EPYC virtual machine with Linux 6.18 and one ext4 disk runs all nodes, and the callers run as root. The timed phases last at most 30 s, so these are not
sustained figures. A range follows the median of three alternating runs. The [journal](one-host-0.2.0.md) has every run and its commit. 5523b82 is
the earlier build that they are compared with.

### Beside MooseFS

MooseFS ran the workloads of [Commit f96d6fa](#commit-f96d6fa), without `--verify`, under the load generator of commit 8694298. The ratios divide the median of f96d6fa by
MooseFS's fastest and slowest run. **They are estimates**: the two series ran on different virtual machines of one type, and other tenants disturbed two of MooseFS's three rounds, which favors logmerge.

| Per second, one thread on each of 24 mounts | MooseFS 3 | f96d6fa against MooseFS | Target |
|---|---|---|---|
| `private` files | 1,450 (1,190 to 2,140) | 3.3 to 5.9x | 15x |
| `churn` files | 2,060 (1,630 to 2,100) | 1.6 to 2.1x | 5x |
| `shared-directory` files | 1,520 (1,500 to 2,080) | 1.2 to 1.7x | 5x |
| `pipeline` files | 1,120 (1,020 to 1,250) | 2.3 to 2.8x | 5x |
| `fsync` files | 1,580 (1,470 to 1,680) | 1.4 to 1.7x | 5x |
| Snakemake calls | 40,300 (38,000 to 45,300) | 1.1 to 1.3x | 3x |
| cwltool calls | 51,500 (48,300 to 59,900) | Not run | 3x |
| Toil calls | 32,300 (31,600 to 39,600) | Not run | 3x |

- **Every measured row misses its target.** cwltool was a tie at 8694298, so MooseFS is probably faster on it now.
- **MooseFS answers a first lookup sooner**, since it waits for no commit. Its p99 is 2.5 ms in `churn`, 1.5 ms in `shared-directory` and 2.0 ms in
  `pipeline`, against 10.6, 7.6 and 28 ms.
- MooseFS does not sync its metadata log, and gave 10 to 13 wrong answers in each `pipeline` run.
- CephFS was not run again. [Earlier](single-host-comparison.md) it beat MooseFS in file rates only on `private`, with 2,440 files/s, which would make that row about 3x.

### One mount

The caches are warm, and each ratio is one run. Rows marked ‡ are from `scripts/measure-file-cache DIR/mnt/0 DIR/mnt/1 /var/tmp`, and the other is from
`scripts/benchmark-one-mount NEW_DIR --parts reads`.

| Repeated work | Time against ext4 | Target | Commit |
|---|---|---|---|
| Map 256 MiB and search every byte ‡ | 1.7x | 2x | 9137d00 |
| Map it and read one byte of each page | **33x, 42x** (about 40 ms against 1 ms) | 2x | f9aba3c, 1db1048 |
| SQLite inserts in WAL mode, without syncs ‡ | **67x** (1.5 ms each) | | 9137d00 |

Parallel callers, `find`, `du`, `git status` and the start of Python have not been measured on f96d6fa.

### Observers and faulty mounts

`scripts/measure-independence BINARY --seconds 5`, with the default lease of 10 s. A figure without a range is from one run, the later one if there were two.
Rows marked † are of commit 9137d00, and the others of f9aba3c.

| Scenario | Result | At 5523b82 |
|---|---|---|
| A mount runs `du` and is killed. Eight others rename in new trees | Longest call 11 ms | 10.9 s |
| Rename a directory that a mount listed before it was cut off from the stores † | Under 0.1 s | Not run |
| The same, with a working directory there † | 18.6 s, once. `status` names the mount | Not run |
| Write while such a mount holds the last space credit † | 19.1 s, once. `status` names the mount | Not run |
| 4, 16 and 48 mounts rename directories that another has seen into a shared parent | 490, 1,870 and 3,090 a second | 63, 72 and 86 |
| That rate, against the same work without the rename | 66, 72 and 58% | 8, 3 and 2% |
| Such a rename into 10,000 and 100,000 entries | 12.6 and 11.0 ms | Not run |
| Eight mounts offer 4,000 creates/s to a directory of 100,000 names, which 4 and 16 others list every second † | 4,000 and 3,390 a second | 3,770 and 1,360 |
| A writer's slowdown by a remote `tail -f`, and by an idle remote reader | 1.1x and 1.0x | 22x and 10x |
| One append while the idle reader's mount is stopped | 0.3 ms | 10.3 s |
| `churn --observers` on 24 mounts, with an idle mount killed midway | 10,100 files/s (9,450 to 10,100), or 86% (85 to 87%) of plain `churn` | Not run |

The last row is without `--time-scale`, so it deletes fewer files than it creates and is not comparable with `churn` above.

## Bottlenecks

As observed at commit 1db1048 and earlier.

| Load | Limit |
|---|---|
| Private directories | FUSE requests, and wake-ups between cores |
| Few clients that share files | A transfer waits for a commit: two syncs and three round trips |
| 1,000 clients that share files | The time of a commit, which is 100 ms at 120,000 files/s. The leader then sends 67 MB/s, and the stores are about 70% busy |
| Hundreds of clients in one new directory | Its one shard, for the seconds until that is split |

## Sizing

For `churn` on the [separate machines](#separate-machines). The mounts' own merge workers keep up.

| Files/s | Servers | Shard servers | Two-core stores | Basis |
|---|---|---|---|---|
| 10,000 | 3 with 4 cores | None | 6 | An estimate from the next row |
| 40,000 | 3 with 8 cores | 12 with 4 cores | 24 | Measured at 48,000 on 804d7c2, about half busy |
| 120,000 | 5 with 6 cores | 22 with 4 cores | 40 | Measured on 1db1048, with little headroom |
