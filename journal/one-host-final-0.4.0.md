# One host, at the end of 0.4.0

These are all runs behind the one-host sections of [Performance](../docs/performance.md), which has the commands and the hardware. None was discarded, and no build of logmerge had a wrong answer or an error.
Each of the three series had its own idle machine, and three rounds of release builds: the old one, the new one, then MooseFS, which syncs no metadata and gives stale answers. All ran under the new build's benchmark.
So c41a9ff and 0a3338e did not alternate with each other. Ratios are of medians.

## 24 mounts, against 0a3338e

| Runs 1; 2; 3 | 74884ad6 | 0a3338e | MooseFS | To 0a3338e | To MooseFS |
|---|---|---|---|---|---|
| `private`, files/s | 15,392; 17,756; 16,405 | 4,858; 7,274; 7,477 | 2,063; 1,994; 2,079 | 2.26 | 7.95 |
| `churn` | 4,513; 4,770; 4,977 | 2,928; 3,441; 3,558 | 2,023; 1,946; 2,005 | 1.39 | 2.38 |
| `shared-directory` | 2,554; 2,707; 2,729 | 1,959; 2,659; 2,574 | 1,970; 1,866; 1,899 | 1.05 | 1.43 |
| `pipeline` | 3,317; 3,383; 3,471 | 2,478; 2,823; 2,699 | 1,365; 1,362; 1,403 | 1.25 | 2.48 |
| `fsync` | 5,867; 5,817; 5,799 | 2,104; 2,415; 2,353 | 1,663; 1,696; 1,705 | 2.47 | 3.43 |
| Snakemake, calls/s | 83,106; 90,470; 92,056 | 43,966; 49,119; 51,031 | 44,962; 28,610; 43,809 | 1.84 | 2.07 |
| cwltool | 42,639; 47,205; 46,465 | 35,446; 40,313; 40,450 | 57,467; 54,109; 53,591 | 1.15 | 0.86 |
| Toil | 52,591; 54,553; 55,959 | 33,761; 39,076; 37,863 | 37,811; 34,970; 36,534 | 1.44 | 1.49 |
| `mail`, iterations/s | 1,375; 1,439; 1,412 | 666; 688; 692 | 1,665; 1,701; 1,597 | 2.05 | 0.85 |
| `cache` | 6,953; 6,838; 7,075 | 5,747; 6,267; 5,494 | 3,278; 3,497; 3,379 | 1.21 | 2.06 |
| `build` | 2,097; 2,127; 2,194 | 1,359; 1,681; 1,607 | 394; 420; 412 | 1.32 | 5.16 |
| `status` | 2,990; 3,231; 3,197 | 2,289; 2,643; 2,354 | 1,593; 1,667; 1,688 | 1.36 | 1.92 |
| `logs` | 947; 958; 1,043 | 890; 926; 960 | 249; 261; 260 | 1.03 | 3.68 |
| `mail` with `fsync` | 1,297; 1,292; 1,314 | 575; 648; 642 | 1,480; 1,460; 1,490 | 2.02 | 0.88 |
| `cache` with `fsync` | 5,144; 4,980; 5,310 | 3,316; 3,508; 3,590 | 2,942; 2,949; 2,998 | 1.47 | 1.74 |
| `build` with `fsync` | 1,064; 1,084; 1,125 | 570; 571; 571 | 384; 372; 377 | 1.90 | 2.88 |
| `status` with `fsync` | 2,696; 2,678; 2,802 | 1,667; 1,800; 1,696 | 1,565; 1,714; 1,687 | 1.59 | 1.60 |
| `logs` with `fsync` | 655; 638; 672 | 406; 426; 425 | 256; 245; 256 | 1.54 | 2.56 |
| `append`, records/s | 3,842; 3,411; 3,808 | 278; 313; 307 | 3,494; 5,397; 6,215 | 12.40 | 0.71 |

| The same runs | 74884ad6 | 0a3338e | MooseFS |
|---|---|---|---|
| Steal time over all workloads, s | 4; 2; 1 | 184; 5; 3 | 1; 3; 2 |
| `churn`, first lookup p50 / p99, ms | 7.0 / 15.3; 6.4 / 14.5; 6.5 / 14.9 | 8.8 / 18.1; 5.6 / 10.2; 5.4 / 9.5 | 1.2 / 2.2; 1.4 / 2.4; 1.3 / 2.4 |
| `shared-directory`, the same | 3.8 / 7.9; 3.6 / 7.5; 3.4 / 7.5 | 4.8 / 12.1; 3.3 / 7.4; 3.3 / 7.4 | 0.4 / 0.8 in each |
| `pipeline`, the same | 4.3 / 17.7; 3.5 / 16.6; 3.6 / 14.7 | 4.7 / 21.1; 3.1 / 16.6; 3.0 / 18.7 | 1.1 / 2.9; 1.1 / 1.8; 1.1 / 1.8 |
| `pipeline`, longest call, ms | 654; 482; 742 | 549; 805; 998 | 2,131; 1,871; 1,980 |
| `append`, longest call, ms | 262; 271; 261 | 97; 87; 92 | 22,683; 12,818; 10,536 |
| Wrong answers | None | None | `pipeline` 13; 8; 13, `append` 1 in each |

- **Worse than 0a3338e:** in the quiet runs, the first lookup of `churn` takes a sixth longer at p50 and half as long again at p99, at a higher rate. The longest call of `append` is three times as long.
- `shared-directory` and `logs` have gained nothing beyond their ranges.
- **Slower than MooseFS:** cwltool, `mail` and `append`. MooseFS had a call of 1 to 2 s in each run of Snakemake, which favors logmerge there.
- No run of `private` on the new builds was in a steady state, so those rates are too high. Nor were those of c41a9ff, or three of MooseFS's six.
- `private` and `churn` each had a new cluster. The next three workloads shared one, and the rest another.

The mixes are those of `scripts/benchmark-mixes`, with 2 s for each. A model that had not read the lock policy wrote them before these runs, and nothing was tuned to them.
Their callers are Python processes. The variants call `fsync` on each file that they write, and not on directories.

## 24 mounts, against c41a9ff

| Runs 1; 2; 3 | 850d008a | c41a9ff | MooseFS | To c41a9ff | To MooseFS |
|---|---|---|---|---|---|
| `private`, files/s | 16,345; 16,334; 16,320 | 3,512; 3,273; 4,494 | 1,509; 2,037; 1,976 | 4.65 | 8.27 |
| `churn` | 3,749; 4,294; 4,385 | 1,953; 2,088; 2,236 | 1,249; 1,731; 1,959 | 2.06 | 2.48 |
| `shared-directory` | 1,820; 2,422; 2,419 | 1,626; 1,506; 1,605 | 1,485; 2,022; 1,919 | 1.51 | 1.26 |
| `pipeline` | 2,197; 3,177; 3,434 | 1,638; 1,597; 1,557 | 936; 1,419; 1,406 | 1.99 | 2.26 |
| `fsync` | 4,270; 5,944; 5,811 | 2,653; 2,245; 2,106 | 1,480; 1,639; 1,678 | 2.59 | 3.55 |
| Snakemake, calls/s | 66,769; 72,626; 81,511 | 45,792; 40,917; 36,009 | 35,808; 15,230; 28,916 | 1.77 | 2.51 |
| cwltool | 30,998; 39,124; 41,616 | 25,532; 22,629; 21,640 | 47,308; 51,313; 55,426 | 1.73 | 0.76 |
| Toil | 34,682; 44,772; 49,994 | 21,692; 21,147; 20,503 | 25,612; 31,132; 31,475 | 2.12 | 1.44 |
| `mail`, iterations/s | 920; 1,175; 1,307 | 652; 660; 618 | 1,045; 1,322; 1,502 | 1.80 | 0.89 |
| `cache` | 3,837; 5,629; 6,927 | 2,476; 2,946; 2,643 | 2,101; 2,292; 3,032 | 2.13 | 2.46 |
| `build` | 1,326; 1,530; 2,078 | 671; 824; 752 | 285; 265; 378 | 2.03 | 5.37 |
| `status` | 1,569; 2,429; 2,902 | 834; 1,129; 1,362 | 1,183; 1,090; 1,568 | 2.15 | 2.05 |
| `logs` | 607; 865; 1,071 | 370; 595; 756 | 165; 196; 253 | 1.45 | 4.41 |
| `mail` with `fsync` | 676; 1,042; 1,131 | 480; 611; 674 | 1,046; 1,246; 1,393 | 1.71 | 0.84 |
| `cache` with `fsync` | 2,924; 4,548; 4,845 | 1,298; 1,629; 2,437 | 2,270; 2,715; 2,670 | 2.79 | 1.70 |
| `build` with `fsync` | 582; 959; 1,063 | 373; 477; 683 | 288; 373; 350 | 2.01 | 2.74 |
| `status` with `fsync` | 1,537; 2,148; 2,457 | 780; 1,126; 1,236 | 1,137; 1,633; 1,600 | 1.91 | 1.34 |
| `logs` with `fsync` | 400; 557; 595 | 283; 382; 487 | 184; 228; 248 | 1.46 | 2.44 |
| `append`, records/s | 3,057; 3,124; 3,024 | 230; 269; 254 | 18,120; 4,686; 4,865 | 12.04 | 0.63 |

This machine was noisy. Steal time was 226, 169 and 133 s for c41a9ff; 287, 59 and 4 s for 850d008a; and 129, 38 and 4 s for MooseFS. The median runs of c41a9ff had more, so the ratios to it are probably too high.
The first lookup of `churn` took 11.9 to 12.6 ms at p50 and 20 to 22 ms at p99 with c41a9ff, and 7.5 to 9.0 and 16 to 19 ms with 850d008a.

## Quotas and snapshots

`scripts/measure-quotas` at 74884ad6, with `off` and then `snapshots`: 42 limits, and a snapshot every 30 s. A timed phase of 30 s cannot show a flat backlog, and had at most three snapshots.

| Pair, off / on | Files/s | Ratio | Longest call, ms | That of the warm-up, which sets the limits | Steal, s |
|---|---|---|---|---|---|
| 1 | 5,606 / 5,606 | 100% | 42 / 44 | 30 / 253 | 11 / 6 |
| 2 | 5,996 / 5,862 | 98% | 39 / 46 | 32 / 248 | 3 / 1 |
| 3 | 6,216 / 6,081 | 98% | 37 / 36 | 36 / 206 | 3 / 1 |

## One mount

| Runs 1; 2; 3 | 8930cf11 | 0a3338e | Speed relative to 0a3338e |
|---|---|---|---|
| `private`, 1 thread, files/s | 1,511; 1,618; 1,409 | 589; 550; 554 | 2.7 |
| `private`, 16 threads, files/s | 11,984; 12,912; 11,777 | 4,900; 4,675; 4,109 | 2.6 |
| The mount's CPU time for each of those files, µs | 685; 635; 687 | 1,607; 1,669; 1,864 | |
| FUSE requests for each | 15.0; 14.9; 15.0 | 51.3; 51.2; 51.2 | |
| Sequential read, time relative to ext4 | 1.9; 1.8; 1.9 | 4.0; 4.7; 5.2 | |
| 4 KiB reads, the same | 1.2; 1.5; 1.1 | 16.7; 18.5; 16.7 | |
| Scan of a mapping, the same | 35; 28; 32 | 36; 29; 29 | |
| `find` over 4,000 files, ms (ext4: 7) | 40; 35; 34 | 51; 70; 61 | 1.7 |
| `ls -lR`, ms (ext4: 34) | 890; 774; 766 | 3,127; 2,439; 3,158 | 4.0 |
| `du`, ms (ext4: 13) | 342; 269; 275 | 532; 365; 437 | 1.6 |
| `git status`, ms (ext4: 9) | 103; 104; 126 | 311; 280; 296 | 2.8 |

An [earlier series](one-host-with-directory-cache.md#targets) had 3.4 and 5.8 for 16 threads. Its noisy host had slowed 0a3338e more.

## The library

`scripts/measure-hand-offs --warmup 12 --duration 10` at 8930cf11, at about 14,700 files/s. These runs end before any merge.

| For each file; runs 1; 2; 3 | Result |
|---|---|
| Raft records | 0.014; 0.014; 0.013 |
| Messages to shards | 1.15; 1.17; 1.15 |
| Store traffic, bytes | 8,768; 8,220; 8,063 |
| The leader's output, bytes | 56; 60; 57 |
| Apply time of 6 shard servers, µs | 2.1; 1.5; 1.6 |
| CPU time of the client, µs | 455; 340; 350 |
| Of the servers; shard servers; stores | 50, 43, 43; 121, 106, 107; 102, 85, 85 |
| With emulated delays: first lookup p50 / p99, ms | 25.3 / 47; 24.6 / 42; 25.0 / 43 |
| `fsync` p50 / p99, ms | 9.2 / 36; 8.7 / 34; 8.8 / 34 |

## Faults and merging

These ran at be05b68f on a shared host with a load of 48 to 93. The first table is of `scripts/measure-faults --mounts 8 --rate 1000 --duration 20`, with no wrong answer or error.

| Fault; runs 1; 2 | Seconds below half of the rate | Longest call, s |
|---|---|---|
| `mount-killed` | 0; 0 | 0.03; 0.03 |
| `client-cut-off` | 0; 0 | 0.04; 0.02 |
| `leader-and-client-cut-off` | 13; 12 | 12.0; 12.0 |
| `two-stores-powered-off` | 0; 0 | 0.07; 0.06 |
| `two-witnesses-powered-off` | 6; 5 | 6.4; 4.7 |
| `servers-restart-except-one` | 7; 6 | 6.7; 6.6 |

The loss of two witnesses cost [1 s](two-dead-stores.md) in an earlier run. The cause of the difference was not examined.

| `scripts/measure-merge`, one run on tmpfs | Result |
|---|---|
| `memory`: peak RSS at 30; 300; 3,000; 10,000 inputs, MiB | 29.9; 39.8; 37.2; 39.3, which is 4 to 5 more than at 3a5a282d |
| `mass-delete`: bytes for each file, before and after | 12.2; 27.2 |
| `scattered-delete`: bytes written and read for each delete | 1,020; 3,392 |

## Lookups with a backlog

The point of 3,000 trees of `scripts/measure-merge lookups`, alternating with 0a3338e on an idle machine. Each figure is with the backlog, then without. Absent names had a ratio of at most 1.23.

| Runs 1; 2; 3, ms | 183e2ffb | 0a3338e |
|---|---|---|
| Private directory, present name, p50 | 1.57 / 0.89; 1.71 / 0.93; 1.46 / 0.85 | 1.51 / 0.90; 1.52 / 0.86; 1.57 / 0.86 |
| The same, p99 | 2.31 / 1.79; 2.69 / 2.16; 2.23 / 1.79 | 2.13 / 1.96; 2.26 / 1.81; 2.44 / 1.97 |
| Shared directory, present name, p50 | 1.80 / 1.07; 2.00 / 1.12; 1.66 / 1.02 | 1.72 / 1.07; 1.73 / 1.02; 1.79 / 1.00 |
| The same, p99 | 2.74 / 1.99; 3.02 / 2.26; 2.39 / 2.02 | 2.77 / 2.13; 2.61 / 2.16; 2.61 / 2.15 |
