# Merge series and a sweep of client counts

Commit 7216e00, built with `--release`, ran with default settings on a virtual machine that ran nothing else: 32 AMD EPYC cores, 125 GiB,
Linux 6.18.44 and ext4. Its host had other tenants. No run was discarded. Totals in execution order, measured from outside the machine:

| Run | Wall time, s | CPU time, s | Virtual CPU wait, s |
|---|---|---|---|
| `churn`, 24 and 100 clients | 61.6 | 660 | 185.8 |
| `churn`, 300 and 600 clients | 70.2 | 1,110 | 297.8 |
| `churn`, 1,000 clients | 40.2 | 660 | 93.6 |
| `scripts/measure-merge workers` | 185.6 | 703 | 15.0 |
| `scripts/measure-merge lookups` | 123.5 | 349 | 0.6 |
| `scripts/measure-merge lookups`, repeated | 125.4 | 369 | 0.6 |

## Client counts

`logmerge bench churn --clients N --time-scale 0.1 --warmup 18s --duration 10s --keep`, one run each, on a new `cluster up --mounts 0`.
Every run reported 0 wrong answers, 0 errors and 0 throttled commits. The load is closed-loop.

| Library clients | Files/s | First lookup p50 / p99 / p99.9, ms |
|---|---|---|
| 24 | 12,869 | 6.7 / 29.0 / 41.9 |
| 100 | 14,750 | 21.1 / 63.2 / 91.8 |
| 300 | 25,716 | 31.1 / 81.8 / 130.5 |
| 600 | 20,949 | 66.3 / 142.6 / 172.0 |
| 1,000 | 37,430 | 71.3 / 137.4 / 160.4 |

**The host disturbed these runs, so they are not a scaling curve.** At d887a0c, 600 clients reached 40,935 to 42,851 files/s in
[runs with 4 to 8 s of virtual CPU wait](comparison-with-v0.1.0.md). The wait probably explains the difference, but the two commits were
not run alternately, so a regression is not excluded.

## The repeat of `lookups`

The first run had p50s of 1.38 / 0.93 ms for private present names and 1.24 / 0.98 for shared ones. The second, at 3,000 trees, with the backlog and then without:

| Directory, name | Log trees read | p50, ms | p99, ms |
|---|---|---|---|
| Private, present | 2 / 0 | 1.44 / 0.96 | 2.18 / 2.69 |
| Private, absent | 0 / 0 | 0.25 / 0.71 | 0.50 / 1.93 |
| Shared by all, present | 2 / 0 | 1.30 / 1.01 | 2.01 / 2.23 |
| Shared by all, absent | 0 / 0 | 0.21 / 0.30 | 0.44 / 0.69 |

## The series at bdfc668

`lookups` and `size` in `docs/merge-performance.md` are now from this commit, with 30 and 868 s of virtual CPU wait. `workers` had 194 s
and reached its 260 s limit before the last point, so the document keeps the earlier series. It drained `overlap` in 7.7, 1.9, 1.4 and
1.2 s with 1, 4, 16 and 64 workers, and `backlog` in 11.8, 2.0 and 1.1 s with 1, 4 and 16. One worker took twice as long as before or
more. The wait is the likely cause: in simultaneous runs of `backlog --trees 600 --clients 30`, one worker used 1.21 s of CPU
at f3d0925 and 1.26 s at bdfc668.

In the hour of `churn`, at 281d2da, the largest server's RSS rose from 115 to 300 MiB in 36 minutes and then stayed below 310 MiB.

## Earlier figures from a loaded host

One run each on a shared 32-core host at a load average of 30 to 100, with an earlier commit built at optimization level 2 without LTO.
The p50 ratio for present names varied from 1.2 to 2.2, and was 0.6 to 0.7 in a run over 200 million items, during which the load rose.

```csv
workload,workers,drain_seconds,merged_files_per_second
overlap,1,4.481,341438.4
overlap,4,2.112,724402.914
overlap,16,1.501,1019485.491
overlap,64,2.043,749075.143
backlog,1,7.199,841803.525
backlog,4,3.031,1999371.214
backlog,16,1.677,3612666.054
backlog,64,1.412,4292030.23
```

```csv
trees,kind,state,p50_ms,p99_ms,log_trees,blocks
100,private_present,backlog,2.474,8.52,2,4.809
100,private_present,merged,1.638,4.555,0,1.129
100,private_absent,backlog,0.389,2.023,0,0
100,private_absent,merged,1.036,3.211,0,1.052
100,shared_present,backlog,1.991,6.947,2,4
100,shared_present,merged,1.147,3.555,0,1.193
100,shared_absent,backlog,0.032,1.409,0,0
100,shared_absent,merged,0.03,0.918,0,0.14
300,private_present,backlog,1.86,6.521,2,4.815
300,private_present,merged,1.311,5.669,0,1.369
300,private_absent,backlog,0.315,1.45,0,0
300,private_absent,merged,0.823,4.162,0,1.29
300,shared_present,backlog,1.835,6.619,2,4
300,shared_present,merged,1.04,4.62,0,1.672
300,shared_absent,backlog,0.251,1.442,0,0
300,shared_absent,merged,0.032,1.221,0,0.369
1000,private_present,backlog,2.9,5.603,2,4.694
1000,private_present,merged,1.327,7.963,0,1.706
1000,private_absent,backlog,0.528,1.106,0,0
1000,private_absent,merged,0.86,7.045,0,1.648
1000,shared_present,backlog,2.785,4.62,2,4
1000,shared_present,merged,1.253,8.52,0,2.41
1000,shared_absent,backlog,0.422,0.885,0,0
1000,shared_absent,merged,0.315,3.817,0,0.739
3000,private_present,backlog,2.703,8.192,2,4.583
3000,private_present,merged,2.261,4.719,0,1.931
3000,private_absent,backlog,0.496,2.425,0,0
3000,private_absent,merged,1.532,3.342,0,1.858
3000,shared_present,backlog,2.654,7.832,2,4
3000,shared_present,merged,2.179,4.424,0,2.791
3000,shared_absent,backlog,0.381,2.261,0,0
3000,shared_absent,merged,0.545,1.417,0,0.917
```
