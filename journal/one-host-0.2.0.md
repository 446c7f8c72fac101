# One host: the runs for 0.2.0

This is every run behind [One host](earlier-builds.md#one-host). None was discarded. Each series had a new virtual machine that ran nothing else: 32 AMD EPYC
cores, Linux 6.18.44, one ext4 disk. Builds are `cargo build --release -p logmerge`, and everything ran as root. "Steal" is the time that the machine's cores
waited for their host, summed over the cores. 5523b82 is the start of this release's work.

## Series 1: 9137d00

`scripts/measure-independence BINARY --seconds 5 --scenarios NAME`, once each. The first four scenarios ran at the same time.

| Scenario | Result |
|---|---|
| `dead-observer` | Longest call 0.011 s |
| `cut-off-user` | Listed only: both renames 0.0 s. Working directory: 18.6 s and named by `status`, then 0.0 s |
| `cut-off-credit` | 19.1 s and named by `status`, then 0.0 s |
| `large-destination` | 9.9 and 11.0 ms at 10,000 and 100,000 entries. Killed by a timeout of 130 s before the million |
| `publication` | 459, 1,695 and 2,802 a second on 4, 16 and 48 mounts; 710, 2,455 and 4,755 without the rename |
| `listers` | 4,000, 4,000 and 3,393 creates/s with 0, 4 and 16 listers, which each listed once a second |
| `follower` | 18,254 lines/s alone, 21,426 with `tail -f`, 22,606 with an idle reader; 0.3 ms with its mount stopped |
| `churn` | Plain: 11,023 files/s, longest call 69 ms. With observers and a killed mount: **5,333 (48%)**, longest call 10.8 s. Steal 67 s |

`scripts/measure-file-cache DIR/mnt/0 DIR/mnt/1 /var/tmp`, once, in milliseconds:

| Workload | First pass on the mount | Median of the next five | Median on ext4 |
|---|---|---|---|
| `read_sequentially` | 339.1 | 40.9 | 21.3 |
| `read_randomly` | 26.4 | 25.9 | 19.9 |
| `scan_mapping` | 96.1 | 101.7 | 58.5 |
| `start_python` | 306.7 | 154.7 | 99.0 |
| `reopen_small_file` | 112.2 | 196.8 | 16.8 |
| `rewrite_private_files` | 747.2 | 719.6 | 83.6 |
| `update_database` | 448.6 | 439.9 | 6.6 |

Its appends a second were 26,858 alone, 25,442 with an idle reader, 22,860 with `tail -f`, 15,632 with `tail -s 0.01 -f` and 15,427 with a loop of `test -s`.

## Series 2: 1db1048 and 5523b82

The same scenarios at 5523b82, once each:

| Scenario | Result |
|---|---|
| `dead-observer` | Longest call 10.855 s |
| `publication` | 63, 72 and 86 a second; 810, 2,680 and 5,441 without the rename |
| `follower` | 22,876 lines/s alone, 1,019 with `tail -f`, 2,292 with an idle reader; 10.267 s with its mount stopped |

Two questions from series 1:

- Was it the observers or the killed mount? `logmerge bench churn --observers --keep --duration 30` on 24 mounts of 1db1048, with no kill, reached 9,050 files/s
  (82% of series 1's plain run; steal 30 s). So most of the loss came from the kill.
- Had the million entries hung? One caller of `mknod` in one directory made 6,290 to 7,159 files/s at 1db1048 and 6,031 to 7,412 at 5523b82, in six batches of 20,000.
  A million need about 150 s, so the timeout was too short.

`scripts/benchmark-one-mount DIR --parts callers --callers 1 16 --duration 5`, as files/s, the mount's CPU µs per file, and requests per file:

| Commit | 1 caller | 16 callers |
|---|---|---|
| 5523b82 | 1,668; 309; 12.1 | 5,066; 522; 12.2 |
| 1db1048 | 1,959; 486; 12.9 | 17,280; 461; 13.0 |

`scripts/benchmark-one-mount DIR --parts reads tree --files 20000` at 1db1048:

| | Sequential | Random | `mmap` | `find` | `du` | `git status` |
|---|---|---|---|---|---|---|
| ext4, ms | 20 | 28 | 1 | 18 | 45 | 26 |
| Mount, ms | 48 | 35 | 43 | 131 | 301 | 203 |
| Ratio | 2.5 | 1.2 | 41.7 | 7.1 | 6.6 | 7.8 |
| Requests | 5 | 4 | 5 | 2,382 | 2,539 | 15,522 |

## Series 3: 8694298, 5523b82 and MooseFS 3.0.117

Three rounds, each in the order 5523b82, MooseFS, 8694298, with 24 mounts and the load generator of 8694298. MooseFS had three chunk servers, three copies and its
default caches. Each line had a new cluster (`--store-capacity 8GiB`) in its own network namespace:

```sh
scripts/benchmark-mounts DIR 'private --time-scale 0.03 --warmup 5 --duration 5 --keep'
scripts/benchmark-mounts DIR 'churn --time-scale 0.03 --warmup 5 --duration 5 --keep'
scripts/benchmark-mounts DIR {shared-directory,pipeline,'fsync --time-scale 0.01 --warmup 2'}' --duration 5 --keep'
scripts/benchmark-mounts DIR 'replay --duration 6 --keep --trace crates/logmerge-bench/traces/'{snakemake,cwltool,toil}.jsonl
```

| Rounds 1; 2; 3 | 8694298 | 5523b82 | MooseFS |
|---|---|---|---|
| `private`, files/s | 18,908; 21,462; 26,187 | 18,609; 20,005; 24,233 | 1,450; 1,189; 2,140 |
| `churn` | 6,182; 5,617; 7,148 | 6,426; 6,726; 8,359 | 1,632; 2,061; 2,101 |
| `shared-directory` | 3,115; 3,095; 3,945 | 2,958; 3,456; 4,514 | 1,524; 1,502; 2,080 |
| `pipeline` | 3,707; 4,724; 5,219 | 2,415; 2,447; 3,633 | 1,121; 1,019; 1,251 |
| `fsync` | 4,931; 3,720; 4,775 | 3,532; 3,095; 5,226 | 1,469; 1,581; 1,681 |
| `snakemake`, calls/s | 90,692; 98,319; 120,520 | 69,523; 63,967; 97,834 | 45,327; 40,313; 37,976 |
| `cwltool` | 39,361; 57,576; 65,242 | 50,847; 44,232; 68,764 | 51,533; 48,263; 59,883 |
| `toil` | 61,116; 75,967; 76,076 | 44,102; 40,642; 61,851 | 32,319; 31,574; 39,616 |
| First lookup in `churn`, p50 / p99 ms | 6.5 / 15.7; 7.0 / 16.3; 5.2 / 11.8 | 7.7 / 16.3; 6.6 / 14.0; 4.9 / 11.1 | 1.4 / 3.4; 1.3 / 2.5; 1.2 / 2.1 |
| In `shared-directory` | 3.7 / 10.4; 3.8 / 9.1; 2.9 / 6.2 | 3.8 / 11.7; 3.5 / 8.7; 2.7 / 6.0 | 0.4 / 1.5; 0.4 / 1.6; 0.4 / 0.8 |
| In `pipeline` | 4.6 / 26.7; 3.7 / 22.7; 2.5 / 21.1 | 5.3 / 22.2; 5.2 / 23.3; 3.1 / 15.0 | 1.2 / 2.0; 1.3 / 3.1; 1.1 / 1.8 |
| Wrong answers | 0 | 0 | 11; 10; 13, all in `pipeline` |
| Steal, s | 136; 77; 3 | 278; 253; 2, with MooseFS | |

No run had an error. Only round 3 was undisturbed. In it, 8694298 was slower than 5523b82 on `churn` (14%), `shared-directory` (13%), `fsync` (9%) and `cwltool` (5%).
`churn` was slower in every round. The cause was not investigated.

## Series 4: idle clients release their shared locks

In series 1 the killed mount had kept the shared locks of its `du`, and the owners' unlinks waited for its fence. This build is 38e518a with
[the fix](client-deadlines.md), which became f9aba3c. Commands are as above.

| Runs 1; 2; 3 | This build | 5523b82 |
|---|---|---|
| Plain `churn`, files/s | 11,695; 11,935; 10,918 | |
| With observers and a killed mount | 10,054; 10,134; 9,446 | |
| Longest call of those two, ms | 61 and 58; 65 and 70; 88 and 57 | |
| 1 caller, files/s | 2,172; 1,975; 1,939 | 1,914; 1,788; 1,768 |
| Its mount's CPU µs per file | 437; 483; 490 | 272; 290; 303 |
| 16 callers, files/s | 18,546; 18,564; 15,651 | 5,927; 5,756; 5,054 |
| Their mount's CPU µs per file | 429; 431; 504 | 449; 462; 517 |
| Steal, s, for both builds | 2; 3; 38 | |

| Once | Result |
|---|---|
| `publication` | 490, 1,867 and 3,090 a second; 737, 2,591 and 5,308 without the rename |
| `follower` | 27,399 lines/s alone, 24,930 with `tail -f`, 26,825 with an idle reader; 0.3 ms with its mount stopped |
| `dead-observer` | Longest call 0.011 s |
| `listers` at 5523b82 | 4,000, 3,774 and 1,361 creates/s |
| `--parts reads`, mount / ext4 ms | Sequential 40 / 18 (2.2x), random 37 / 30 (1.2x), `mmap` 36 / 1 (32.5x) |
| The same at 5523b82 | Sequential 272 / 19 (14.4x). Killed by a timeout of 50 s during the random reads |

The last five ran at the same time. The others had ended 73 s before the first did, which spends most of its time on building the tree.

| Command | Result |
|---|---|
| `benchmark-one-mount DIR --parts tree`, mount / ext4 ms | `find` 1,336 / 192, `du` 3,570 / 642, `git status` 2,506 / 238; 21,004, 22,608 and 308,406 requests |
| `large-destination` | 12.6 and 11.0 ms. Killed by a timeout of 220 s before the million. The estimate in series 2 was wrong: [creates get slower](directory-moves.md#a-destination-of-a-million-entries) in a directory of that size |
| `measure-merge mass-delete` | 12.088 bytes per file, then 26.947 |
| `measure-merge scattered-delete` | 825 bytes written per delete in the first 100 rounds, and 1,019 in the next 300; 3,589 and 3,581 read |
| `measure-merge memory` | Peak RSS 25.0, 34.6 and 33.8 MiB at 30, 300 and 3,000 inputs, drained in 0.6, 1.0 and 4.7 s. **Killed by a timeout of 240 s at 10,000** |

## Series 5: c7d38ac and 5523b82

Was that last timeout a regression? `logmerge bench overlap --trees 10000` ran for 110 s on three clusters at once, each with one worker. c7d38ac had built 9,292 and
9,291 trees by then, and 5523b82 had built 9,585. All three were healthy, and throttled for being above `backlog_soft_trees`. So both builds spend the time on building the
backlog. No run reached the merge, and the worker's memory at 10,000 inputs was not measured.

## Earlier figures that were not measured again

These tables were in the manual at 5523b82, and describe earlier builds. The roofline's command was
`scripts/benchmark-roofline {logmerge,memory} NEW_DIR 24 --time-scale 0.05 --warmup 9 --duration 10`, once for each name. The 4 GiB file was written at 530 MB/s.

### Client counts

| Workload | Clients | Runs | Files/s | Latency p50 / p99 / p99.9, ms |
|---|---|---|---|---|
| `private`, with the latency from create to rename | 1 mount | 1 | 2,600 | 0.19 / 0.91 / 1.5 |
| | 4 mounts | 1 | 5,720 | 0.27 / 1.4 / 3.0 |
| | 24 mounts | 3 | 23,300 (22,700 to 23,300) | 0.64 / 1.7 / 5.7 |
| | 600 library clients | 3 | 281,000 (281,000 to 300,000); deletes lagged behind creates | 0.04 / 0.11 / 3.9 |
| `churn`, with the latency of the first lookup | 4 mounts | 1 | 1,660 | 4.6 / 9.2 / 14 |
| | 24 mounts | 3 | 7,890 (7,830 to 7,970) | 5.1 / 11 / 22 |
| | 24 mounts, limited by `--rate` | 3 | 3,300 | 4.5 / 7.4 / 13 |
| | 100 library clients | 1 | 31,900 | 9.8 / 28 / 36 |
| | 600 library clients | 3 | 44,900 (43,600 to 45,000) | 29 / 61 / 80 |
| | 1,000 library clients | 1 | 33,600 | 80 / 131 / 151 |

The two closed-loop rows for 24 mounts and `churn` on 600 clients are from [a later build](comparison-with-v0.1.0.md#commit-2afa08e-against-v010) than the other rows.

### Share of the roofline

| Load | Measured | Limit | Share |
|---|---|---|---|
| `private`, with each daemon and its caller pinned to one core | 56,500 files/s (55,400 to 61,000) | 160,000 (157,000 to 161,000) on the example `memory_file_system`, for which a caller waits 6 times a file instead of 11 | 35% |
| Write of the 4 GiB file | As above | 938 MB/s for each of three processes that write to the disk | 57% |
