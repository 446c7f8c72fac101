# Comparisons with v0.1.0

Tag `v0.1.0` (c41a9ff32223) and commit d887a0c7cab2 ran alternately, the tag first, three times each, with no warm-up run and default settings.
No run was discarded.

The virtual machine ran nothing else: 32 AMD EPYC cores (family 25, model 1), 125 GiB, Linux 6.18.44, and one virtual disk with ext4. Its host had
other tenants. Three servers, three stores, two workers, 24 mounts and the load generator shared the machine.

Each run used a new cluster and its own version's binary, with these commands in this order, each under `timeout`:

```sh
cargo build --release -p logmerge --bin logmerge   # once per version
ulimit -n "$(ulimit -Hn)"
logmerge cluster up DIR --mounts 24
long='--time-scale 0.1 --warmup 18s --duration 15s'
short='--duration 5s'
for workload in "churn $long" "private $long" "shared-directory $short" "pipeline $short" "fsync $short" \
    "churn --clients 600 --keep $long"; do
    logmerge bench $workload --config DIR/cluster.toml --json
done
logmerge cluster down DIR
```

The two versions generate the same operations for these workloads.

## Throughput

Files per second: median (range).

| Workload | v0.1.0 | d887a0c | Ratio of medians | Slowest d887a0c run over fastest v0.1.0 run |
|---|---|---|---|---|
| `churn` | 2,212 (1,097 to 2,233) | 7,492 (6,900 to 7,902) | 3.4x | 3.1x |
| `private` | 5,463 (5,389 to 5,909) | 23,671 (23,077 to 25,107) | 4.3x | 3.9x |
| `shared-directory` | 1,550 (910 to 1,616) | 4,125 (3,992 to 4,154) | 2.7x | 2.5x |
| `pipeline` | 1,506 (1,079 to 1,535) | 4,163 (4,106 to 4,234) | 2.8x | 2.7x |
| `fsync` | 2,864 (1,866 to 2,920) | 4,768 (4,630 to 4,875) | 1.7x | 1.6x |
| `churn`, 600 library clients | 4,714 (4,520 to 4,915) | 41,669 (40,935 to 42,851) | 8.8x | 8.3x |

## Limits of these figures

- The host disturbed run 1 of v0.1.0: its virtual CPUs waited 512 s in total for physical ones, against 4 to 11 s in the other runs. That run
  supplies none of the throughput medians.
- These are not sustained figures. The timed phases last 5 or 15 s on a new tree, over loopback, and are too short for the test of a flat backlog.
- At `--time-scale 0.1` fewer files outlive a commit or a merge round than at 1. Do not compare these figures with those in
  [baseline-v0.1.0.md](baseline-v0.1.0.md), which also used another machine and build profile.
- `is_steady_state` was false in every `fsync` run, which ends before its files expire, and in `private` run 1 of v0.1.0. It was true in the rest.
- All loads are closed-loop, so each version's latencies are at its own peak rate.

## All runs

All 36 benchmark commands exited with status 0 and reported 0 wrong answers, 0 errors and 0 throttled commits.

| Workload | Version | Run | Files/s | First lookup p50 / p99 / p99.9, ms | Submit p50 / p99 / p99.9, ms |
|---|---|---|---|---|---|
| `churn` | v0.1.0 | 1 | 1,097 | 18.61 / 37.75 / 50.33 | 10.62 / 25.03 / 32.51 |
| `churn` | v0.1.0 | 2 | 2,212 | 11.14 / 18.74 / 29.10 | 5.14 / 11.21 / 13.96 |
| `churn` | v0.1.0 | 3 | 2,233 | 11.21 / 19.01 / 26.87 | 5.08 / 11.14 / 14.02 |
| `churn` | d887a0c | 1 | 7,902 | 5.51 / 10.22 / 27.66 | 0.93 / 3.57 / 5.44 |
| `churn` | d887a0c | 2 | 7,492 | 5.80 / 10.94 / 23.20 | 1.07 / 3.93 / 5.90 |
| `churn` | d887a0c | 3 | 6,900 | 5.87 / 10.22 / 24.64 | 1.29 / 4.08 / 5.80 |
| `private` | v0.1.0 | 1 | 5,909 |  | 2.85 / 7.44 / 11.67 |
| `private` | v0.1.0 | 2 | 5,389 |  | 3.39 / 5.18 / 8.98 |
| `private` | v0.1.0 | 3 | 5,463 |  | 3.33 / 5.44 / 9.37 |
| `private` | d887a0c | 1 | 23,671 |  | 0.61 / 1.74 / 5.41 |
| `private` | d887a0c | 2 | 25,107 |  | 0.54 / 1.70 / 5.28 |
| `private` | d887a0c | 3 | 23,077 |  | 0.63 / 1.77 / 5.28 |
| `shared-directory` | v0.1.0 | 1 | 910 | 8.91 / 19.01 / 34.60 | 5.51 / 10.42 / 12.98 |
| `shared-directory` | v0.1.0 | 2 | 1,616 | 4.88 / 9.18 / 10.22 | 3.13 / 4.62 / 5.34 |
| `shared-directory` | v0.1.0 | 3 | 1,550 | 5.18 / 10.03 / 11.14 | 3.21 / 5.11 / 5.93 |
| `shared-directory` | d887a0c | 1 | 4,125 | 2.87 / 5.83 / 7.18 | 1.38 / 3.05 / 4.33 |
| `shared-directory` | d887a0c | 2 | 4,154 | 2.92 / 6.00 / 7.50 | 1.34 / 3.05 / 4.46 |
| `shared-directory` | d887a0c | 3 | 3,992 | 2.98 / 6.03 / 7.54 | 1.42 / 3.16 / 4.36 |
| `pipeline` | v0.1.0 | 1 | 1,079 | 15.79 / 34.34 / 40.63 | 15.01 / 30.93 / 31.98 |
| `pipeline` | v0.1.0 | 2 | 1,535 | 13.70 / 27.13 / 31.46 | 11.21 / 24.12 / 26.87 |
| `pipeline` | v0.1.0 | 3 | 1,506 | 13.89 / 27.13 / 38.27 | 11.21 / 22.68 / 28.05 |
| `pipeline` | d887a0c | 1 | 4,163 | 3.11 / 14.35 / 19.79 | 3.70 / 11.60 / 15.86 |
| `pipeline` | d887a0c | 2 | 4,234 | 3.10 / 13.70 / 23.07 | 3.51 / 10.88 / 17.69 |
| `pipeline` | d887a0c | 3 | 4,106 | 3.19 / 14.02 / 19.79 | 3.70 / 10.81 / 17.56 |
| `fsync` | v0.1.0 | 1 | 1,866 |  | 12.32 / 23.20 / 28.44 |
| `fsync` | v0.1.0 | 2 | 2,864 |  | 8.36 / 11.34 / 13.17 |
| `fsync` | v0.1.0 | 3 | 2,920 |  | 8.19 / 11.34 / 13.50 |
| `fsync` | d887a0c | 1 | 4,630 |  | 5.11 / 7.80 / 10.55 |
| `fsync` | d887a0c | 2 | 4,875 |  | 4.85 / 7.31 / 10.29 |
| `fsync` | d887a0c | 3 | 4,768 |  | 4.95 / 7.70 / 11.08 |
| `churn`, 600 library clients | v0.1.0 | 1 | 4,915 | 335.54 / 771.75 / 968.88 | 0.03 / 100.66 / 202.38 |
| `churn`, 600 library clients | v0.1.0 | 2 | 4,520 | 333.45 / 725.61 / 872.42 | 0.03 / 103.81 / 198.18 |
| `churn`, 600 library clients | v0.1.0 | 3 | 4,714 | 337.64 / 750.78 / 893.39 | 0.03 / 104.86 / 198.18 |
| `churn`, 600 library clients | d887a0c | 1 | 42,851 | 44.30 / 95.42 / 132.12 | 0.03 / 20.19 / 28.70 |
| `churn`, 600 library clients | d887a0c | 2 | 40,935 | 44.30 / 94.37 / 128.45 | 0.04 / 20.19 / 30.67 |
| `churn`, 600 library clients | d887a0c | 3 | 41,669 | 43.25 / 98.04 / 155.19 | 0.04 / 20.05 / 30.67 |

Totals of each run, in execution order, measured from outside the virtual machine:

| Version | Run | Wall time, s | CPU time, s | Virtual CPU wait, s |
|---|---|---|---|---|
| v0.1.0 | 1 | 136.3 | 1,818 | 511.8 |
| d887a0c | 1 | 135.1 | 2,627 | 3.7 |
| v0.1.0 | 2 | 133.4 | 2,143 | 7.7 |
| d887a0c | 2 | 135.8 | 2,604 | 7.9 |
| v0.1.0 | 3 | 134.5 | 2,116 | 11.1 |
| d887a0c | 3 | 133.7 | 2,554 | 5.1 |

## Commit d3304b2 against v0.1.0

Three alternating runs on the same kind of machine, each workload on a new cluster, with `--time-scale 0.05 --warmup 9s --duration 10s --keep`.
No run had a wrong answer, an error or a throttled commit. An asterisk marks a run that had not reached steady state.

| Files/s | v0.1.0 | d3304b2 | Ratio of medians |
|---|---|---|---|
| `churn`, 24 mounts | 2,400, 2,129, 2,483 | 6,641, 6,431, 6,546 | 2.7x |
| `private`, 24 mounts | 6,300\*, 5,923\*, 5,484 | 22,804\*, 24,705, 30,741 | 4.2x |
| `churn`, 600 library clients | 5,218, 4,535, 5,118 | 31,765, 33,578, 36,840 | 6.6x |
| `private`, 600 library clients | 120,939, 166,995, 225,731 | 299,874\*, 280,543\*, 280,984\* | 1.7x |

The p99 of the first lookup fell from 17.4 to 10.0 ms on 24 mounts, and from 692 to 85 ms on 600 clients.

Peak `churn` on one host has probably regressed since d887a0c, which ran 3.4 and 8.8 times as fast as v0.1.0. Its medians are 13% and 19% lower now, while
those of v0.1.0 are 8 to 9% higher. The two series differ in their time scale, and the two commits have not run alternately, so neither the regression
nor a cause is established.

## That regression

Two series of three alternating runs followed, on the same kind of machine, at `opt-level = 2` without LTO. Each run used a new cluster without mounts, and
`bench churn --clients 600 --time-scale 0.05 --warmup 9s --duration 10s --keep`. None had a wrong answer or an error.

| Series | Commit | Files/s | First lookup p99, ms | Virtual CPU wait, s |
|---|---|---|---|---|
| 1 | d887a0c | 31,040, 38,060, 38,837 | 113, 85, 84 | 40, 13, 1 |
| 1 | bb8595c | 27,081, 32,326, 34,700 | 99, 89, 84 | 57, 2, 0 |
| 2 | d887a0c | 37,177, 38,751, 41,243 | 94, 91, 79 | 7, 5, 1 |
| 2 | 3a5a282 | 34,038, 41,036, 42,232 | 73, 60, 60 | 26, 1, 1 |

bb8595c was 11 to 15% slower in each pair, though the ranges overlap. The walk offers of f3a76ec had been suspected, but they [save messages](lock-messages.md). Each follower's one relay thread
used 17.2 to 17.5 s of CPU in 19 s, whereas d887a0c had relayed on all its threads. 3a5a282 has several relay threads, lock partitions and fewer messages, which were not timed apart. It is level with d887a0c.

## Commit 2afa08e against v0.1.0

Three alternating runs of release builds on the same kind of machine, the tag first, with no warm-up run. No run was discarded. Each line had a new cluster from
`logmerge cluster up DIR --mounts 24 --store-capacity 20GiB`, with `--mounts 0` for library clients, and ran `logmerge bench ... --keep --json --config DIR/cluster.toml` with:

```text
churn --time-scale 0.05 --warmup 9s --duration 10s
private --time-scale 0.05 --warmup 9s --duration 10s
churn --clients 600 --time-scale 0.05 --warmup 9s --duration 10s
shared-directory --duration 8s, then pipeline --duration 8s
```

Each run of 2afa08e ended with [`shared-directory` on 600 clients](lock-partitions.md#a-listing-stalled-all-writers-of-its-directory).

| Files/s: median (range) | v0.1.0 | 2afa08e | Ratio of medians | Slowest 2afa08e run over fastest v0.1.0 run |
|---|---|---|---|---|
| `churn` | 2,319 (2,150 to 2,396) | 7,894 (7,827 to 7,965) | 3.4x | 3.3x |
| `private` | 5,723 (5,534 to 5,919) | 23,320 (22,740 to 23,326) | 4.1x | 3.8x |
| `churn`, 600 library clients | 5,096 (4,978 to 5,339) | 44,934 (43,614 to 44,993) | 8.8x | 8.2x |
| `shared-directory` | 1,697 (1,616 to 1,699) | 4,272 (4,038 to 4,426) | 2.5x | 2.4x |
| `pipeline` | 1,545 (1,536 to 1,564) | 4,006 (3,994 to 4,012) | 2.6x | 2.6x |

- All 33 benchmark commands exited with status 0 and reported 0 wrong answers, 0 errors and 0 throttled commits.
- `is_steady_state` was false in the three `private` runs of v0.1.0, and true in the rest. These are not sustained figures.
- The virtual CPUs waited 17, 7 and 4 s for physical ones in the runs of v0.1.0, and 16, 9 and 25 s in those of 2afa08e.
- In `shared-directory`, the p99.9 of the first lookup is higher than that of v0.1.0: 13.2 against 9.9 ms, each at its own peak rate. It was 7.5 ms in the series of d887a0c.

| Workload | Version | Run | Files/s | First lookup p50 / p99 / p99.9, ms | Submit p50 / p99 / p99.9, ms |
|---|---|---|---|---|---|
| `churn` | v0.1.0 | 1 | 2,150 | 11.60 / 20.58 / 38.01 | 5.24 / 11.93 / 15.53 |
| `churn` | v0.1.0 | 2 | 2,319 | 10.62 / 17.43 / 20.19 | 4.98 / 10.68 / 13.37 |
| `churn` | v0.1.0 | 3 | 2,396 | 10.29 / 16.45 / 20.32 | 4.82 / 10.29 / 12.98 |
| `churn` | 2afa08e | 1 | 7,894 | 5.28 / 10.94 / 21.89 | 1.04 / 3.87 / 6.62 |
| `churn` | 2afa08e | 2 | 7,965 | 4.98 / 10.29 / 21.63 | 1.11 / 3.56 / 6.00 |
| `churn` | 2afa08e | 3 | 7,827 | 5.11 / 10.75 / 19.01 | 1.11 / 3.65 / 6.16 |
| `private` | v0.1.0 | 1 | 5,919 |  | 3.15 / 5.28 / 8.52 |
| `private` | v0.1.0 | 2 | 5,534 |  | 3.38 / 5.05 / 8.19 |
| `private` | v0.1.0 | 3 | 5,723 |  | 3.29 / 4.98 / 8.03 |
| `private` | 2afa08e | 1 | 23,320 |  | 0.64 / 1.65 / 5.70 |
| `private` | 2afa08e | 2 | 22,740 |  | 0.71 / 1.60 / 5.31 |
| `private` | 2afa08e | 3 | 23,326 |  | 0.59 / 1.92 / 5.80 |
| `churn`, 600 library clients | v0.1.0 | 1 | 5,096 | 322.96 / 708.84 / 817.89 | 0.03 / 110.62 / 212.86 |
| `churn`, 600 library clients | v0.1.0 | 2 | 4,978 | 318.77 / 713.03 / 843.06 | 0.03 / 108.00 / 202.38 |
| `churn`, 600 library clients | v0.1.0 | 3 | 5,339 | 306.18 / 654.31 / 750.78 | 0.03 / 104.86 / 193.99 |
| `churn`, 600 library clients | 2afa08e | 1 | 43,614 | 29.88 / 68.16 / 83.36 | 0.05 / 15.99 / 28.18 |
| `churn`, 600 library clients | 2afa08e | 2 | 44,934 | 28.84 / 60.56 / 72.88 | 0.05 / 15.73 / 29.49 |
| `churn`, 600 library clients | 2afa08e | 3 | 44,993 | 27.13 / 58.72 / 79.69 | 0.05 / 15.34 / 27.79 |
| `shared-directory` | v0.1.0 | 1 | 1,699 | 4.65 / 8.91 / 9.90 | 2.97 / 4.52 / 5.54 |
| `shared-directory` | v0.1.0 | 2 | 1,616 | 4.75 / 9.24 / 10.42 | 3.16 / 4.72 / 5.57 |
| `shared-directory` | v0.1.0 | 3 | 1,697 | 4.59 / 8.78 / 9.90 | 3.01 / 4.46 / 5.34 |
| `shared-directory` | 2afa08e | 1 | 4,038 | 2.93 / 6.52 / 13.17 | 1.32 / 2.80 / 6.95 |
| `shared-directory` | 2afa08e | 2 | 4,426 | 2.72 / 6.06 / 12.71 | 1.23 / 2.64 / 7.44 |
| `shared-directory` | 2afa08e | 3 | 4,272 | 2.80 / 6.32 / 13.24 | 1.24 / 2.79 / 6.91 |
| `pipeline` | v0.1.0 | 1 | 1,545 | 13.63 / 26.48 / 32.37 | 10.55 / 22.94 / 30.41 |
| `pipeline` | v0.1.0 | 2 | 1,564 | 13.24 / 27.00 / 29.88 | 10.68 / 22.02 / 25.56 |
| `pipeline` | v0.1.0 | 3 | 1,536 | 13.63 / 27.13 / 36.44 | 10.75 / 22.28 / 26.87 |
| `pipeline` | 2afa08e | 1 | 4,012 | 2.80 / 15.40 / 28.05 | 3.47 / 10.49 / 16.52 |
| `pipeline` | 2afa08e | 2 | 4,006 | 2.61 / 13.70 / 19.66 | 3.36 / 9.76 / 13.57 |
| `pipeline` | 2afa08e | 3 | 3,994 | 2.80 / 15.01 / 20.97 | 3.41 / 10.16 / 16.65 |

## The cost of the sixth and seventh audits' fixes

1a6a042 and ce71bce ran alternately on a 32-core machine that ran nothing else (Linux 6.18), with timed phases of 3 to 5 s. A cell has the three runs.

| Files/s | 1a6a042 | ce71bce |
|---|---|---|
| `private`, 24 mounts | 22,561, 23,038, 22,132 | 23,186, 22,475, 22,523 |
| `churn` | 8,275, 8,479, 8,292 | 8,071, 8,191, 8,107 |
| `shared-directory` | 3,977, 4,328, 4,237 | 4,166, 4,149, 4,106 |
| `pipeline` | 2,926, 3,490, 3,508 | 3,341, 3,425, 3,225 |
| `fsync` | 4,938, 5,201, 5,416 | **4,631, 4,799, 4,695** |
| `churn`, 600 library clients | 48,139, 50,644, 49,880 | 50,710, 52,529, 49,960 |

The suspect for `fsync` is the `fstat` after each sync, which detects a deleted data file. Reading a file's times makes the kernel update them at the next write. On a loaded machine, an overwrite
and `fdatasync` took a median of 354 µs alone, 476 µs with `fstat`, and 316 µs with a `statx` of only the link count, which has replaced it.

The series was repeated with dab0a9a, which has that change and the eighth audit's fixes. The virtual CPUs waited 4, 10 and 25 s for the host with 1a6a042, and 11, 21 and 2 s with dab0a9a.

| Files/s | 1a6a042 | dab0a9a |
|---|---|---|
| `private`, 24 mounts | 22,289, 23,604, 23,092 | 21,237, 21,431, 23,035 |
| `churn` | 7,864, 7,852, 7,990 | 7,713, 7,741, 8,606 |
| `shared-directory` | 3,873, 3,934, 4,079 | 3,921, 3,911, 4,261 |
| `pipeline` | 3,012, 3,122, 3,216 | 3,118, 3,171, 3,273 |
| `fsync` | 4,765, 4,782, 4,789 | 4,768, 4,738, 5,087 |
| `churn`, 600 library clients | 50,897, 48,244, 48,857 | 43,815, 41,756, 49,180 |

`fsync` has recovered. The medians of the first and last rows are 7 and 10% lower. Only the disturbed runs are slow, but **a regression is not excluded**.
