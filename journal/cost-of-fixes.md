# What the correctness fixes cost

This is every run behind [the figures of f96d6fa](earlier-builds.md#commit-f96d6fa), which has the commands. None was discarded. b1c06c7 precedes the fixes in `bugs/`.
That page has the series of f96d6fa, which replaced those of 72851ee, e3a899d and 868b5c9. The later fixes had only the check below.

## Check of 550ec1b

`churn` and `private` ran with the manual's commands on 24 mounts, in three alternating rounds, and every run exited 0 with `--verify`. Only the call counts of the 5 s timed phases were kept.
Steal time was 3 to 18% of a round's CPU time, so the manual keeps the earlier series.

| Calls, runs 1; 2; 3 | 550ec1b | b1c06c7 |
|---|---|---|
| `close` in `churn` | 16,288; 18,989; 20,517 | 27,859; 19,602; 29,964 |
| `create` in `private` | 32,629; 31,402; 29,729 | 147,453; 101,740; 100,519 |

## Series of f96d6fa

The method and the type of machine are those of [the series of 72851ee](#series-of-72851ee), on Linux 6.18.44. [A loop with `sync -f`](#the-program-for-sync--f) ran last in each round, by default and then with `--legacy-kernel`.
Before the first round, f96d6fa ran `private` for 2 s on two mounts, with `--no-loop-device` and with bind mounts, to check the script. A build's round took 127 to 137 s.
Steal time, summed over the cores, was 53.4, 6.3 and 4.6 s for b1c06c7, and 15.4, 1.6 and 11.7 s for f96d6fa: at most 1.3% of the CPU time.
It was about 7% in the first `churn` of b1c06c7, 2 to 3% in that round's other four file workloads with default mounts, and 2% in the first `shared-directory` of f96d6fa.

**Every run of both builds finished, with no wrong answer and no error.**

| 24 mounts, runs 1; 2; 3 | f96d6fa | b1c06c7 |
|---|---|---|
| `private`, files/s | 6,866; 7,493; 7,066 | 22,565; 25,514; 25,419 |
| `private` with `--no-loop-device`, files/s | 964; 1,110; 1,004 | 33,725; 33,824; 34,840 |
| `private` with a bind mount of each mount, files/s | 918; 1,064; 999 | 26,027; 25,683; 26,105 |
| `churn`, files/s | 3,350; 3,575; 3,442 | 5,552; 7,223; 7,375 |
| `shared-directory`, files/s | 2,355; 2,663; 2,569 | 3,315; 4,093; 3,977 |
| `pipeline`, files/s | 2,765; 3,025; 2,844 | 5,143; 5,628; 5,506 |
| `fsync`, files/s | 2,403; 2,508; 2,426 | 4,445; 4,776; 4,648 |
| `append`, records/s | 342; 387; 351 | 11,619; 14,185; 13,409 |
| Snakemake replay, calls/s | 49,674; 52,221; 48,842 | 119,277; 125,805; 119,837 |
| First lookup p99 in `churn`, ms | 12.6; 10.3; 10.6 | 17.2; 12.5; 17.3 |
| First lookup p99 in `shared-directory`, ms | 9.2; 7.1; 7.6 | 8.7; 6.2; 6.2 |
| First lookup p99 in `pipeline`, ms | 26.3; 30.4; 28.0 | 26.1; 21.6; 23.9 |

| One mount, runs 1; 2; 3 | f96d6fa | b1c06c7 |
|---|---|---|
| Repeated `stat` of a path of five components, µs | 273.56; 236.74; 245.67 | 3.66; 3.59; 3.57 |
| Cached sequential 4 KiB read, µs | 26.37; 22.09; 23.77 | 1.42; 1.36; 1.49 |
| Cached random 4 KiB read, µs | 27.45; 22.84; 25.84 | 1.56; 1.44; 1.51 |
| Cached sequential 128 KiB reads, MiB/s | 2,925; 3,069; 3,064 | 5,590; 6,387; 5,814 |
| Sequential write of 256 MiB with `fsync`, MiB/s | 411; 472; 440 | 437; 485; 463 |
| Create a 1 KiB file and run `sync -f`, files/s | 154; 182; 180 | 227; 252; 264 |
| The same with `--legacy-kernel`, files/s | 163; 183; 177 | 256; 251; 250 |

| `churn --observers` on 100 mounts, runs 1; 2; 3 | f96d6fa | b1c06c7 |
|---|---|---|
| Files/s | 7,135; 8,324; 6,858 | 17,610; 17,926; 18,767 |
| First lookup p99, ms | 147.8; 135.3; 147.8 | 133.7; 131.1; 123.7 |
| Longest operation, ms | 1,653; 1,728; 1,795 | 763; 768; 537 |

| Largest `max_ms` in `latencies`, runs 1; 2; 3 | f96d6fa | b1c06c7 |
|---|---|---|
| `private` | 39; 32; 31 | 90; 85; 80 |
| `private` with `--no-loop-device` | 34; 26; 29 | 115; 99; 109 |
| `private` with a bind mount of each mount | 31; 28; 29 | 99; 98; 98 |
| `churn` | 34; 117; 37 | 60; 39; 106 |
| `shared-directory` | 71; 90; 91 | 58; 49; 59 |
| `pipeline` | 885; 830; 654 | 287; 292; 308 |
| `fsync` | 21; 18; 19 | 15; 9; 10 |
| `append` | 220; 196; 220 | 60; 39; 48 |
| Snakemake replay | 40; 99; 99 | 39; 38; 39 |
| `churn --observers` | 2,919; 2,416; 1,795 | 1,057; 864; 742 |

"Longest operation" omits `first_lookup_queued`. It was a `publish` in the first and third runs of b1c06c7, and a `submit` in the other four.

- Default rates on 24 mounts are 35 to 72% below those of b1c06c7, and that of `append` 97%.
- Those medians are 3 to 10% below those of 72851ee, except that of `append`, which is 6% higher. The medians of the unchanged b1c06c7 moved by -4 to +2%.
  `churn` fell by 8% and `pipeline` by 10%, while b1c06c7 moved by 1%. The ranges of the two series overlap and their machines differ, so a further cost is possible but not shown.
- **`churn --observers` has not recovered.** Its rate is 0.40 of that of b1c06c7, against 0.42 at 72851ee, and its longest operation took 1.7 to 1.8 s. The cause was not investigated.
- The loop with `sync -f` is 29% slower than at b1c06c7, with or without `--legacy-kernel`. No earlier series has it, so the fix that costs this is unknown. Neither row measures [the commit through the loop device](unmount.md#syncfs-before-linux-618),
  which only kernels before 6.18 use.
- The first lookup p99 in `churn` is lower than that of b1c06c7, whose median rose from 11.3 to 17.2 ms between the series. This shows no gain.

## Series of 72851ee

The method and the type of machine are those of [the first series](#series-of-868b5c9), on Linux 6.18.44. `private` with `--no-loop-device` and then `private` with bind mounts ran last in each round. A build's round took 115 to 119 s.
Steal time, summed over the cores, was 18.7, 65.2 and 6.5 s for b1c06c7, and 17.5, 11.8 and 31.3 s for 72851ee: 0.2 to 1.8% of the CPU time.
It came in bursts: about 8% in the second `churn --observers` of b1c06c7, and 2 to 4% in the first `private` and the third `shared-directory`, `pipeline` and `fsync` of 72851ee.

**Every run of both builds finished, with no wrong answer and no error.**

| 24 mounts, runs 1; 2; 3 | 72851ee | b1c06c7 |
|---|---|---|
| `private`, files/s | 6,344; 7,967; 7,448 | 28,613; 26,336; 24,927 |
| `private` with `--no-loop-device`, files/s | 1,010; 986; 1,051 | 33,175; 35,205; 35,209 |
| `private` with a bind mount of each mount, files/s | 1,035; 997; 1,014 | 23,388; 27,428; 26,474 |
| `churn`, files/s | 3,749; 3,944; 3,496 | 7,650; 7,164; 6,873 |
| `shared-directory`, files/s | 2,656; 2,826; 2,407 | 4,165; 4,013; 3,814 |
| `pipeline`, files/s | 3,177; 3,168; 2,810 | 5,716; 5,495; 5,553 |
| `fsync`, files/s | 2,393; 2,633; 2,513 | 4,814; 4,750; 4,679 |
| `append`, records/s | 323; 339; 330 | 14,122; 13,070; 13,139 |
| Snakemake replay, calls/s | 48,756; 51,084; 52,120 | 127,278; 125,180; 122,439 |
| First lookup p99 in `churn`, ms | 12.5; 12.1; 11.2 | 10.4; 11.3; 11.9 |
| First lookup p99 in `shared-directory`, ms | 7.7; 8.1; 8.6 | 5.8; 6.5; 6.7 |
| First lookup p99 in `pipeline`, ms | 23.7; 27.1; 28.8 | 25.3; 25.0; 25.8 |

| One mount, runs 1; 2; 3 | 72851ee | b1c06c7 |
|---|---|---|
| Repeated `stat` of a path of five components, µs | 297.09; 272.93; 325.95 | 3.71; 3.53; 3.55 |
| Cached sequential 4 KiB read, µs | 27.18; 25.76; 31.39 | 1.35; 1.29; 1.36 |
| Cached random 4 KiB read, µs | 26.93; 26.96; 34.06 | 1.61; 1.45; 1.54 |
| Cached sequential 128 KiB reads, MiB/s | 2,329; 3,090; 2,160 | 5,852; 6,239; 6,576 |
| Sequential write of 256 MiB with `fsync`, MiB/s | 401; 452; 373 | 467; 478; 471 |

| `churn --observers` on 100 mounts, runs 1; 2; 3 | 72851ee | b1c06c7 |
|---|---|---|
| Files/s | 7,101; 6,583; 7,202 | 16,934; 14,862; 18,836 |
| First lookup p99, ms | 163.6; 175.1; 144.7 | 142.6; 166.7; 123.7 |
| Longest operation, ms | 1,812; 1,913; 1,694 | 516; 981; 642 |

| Largest `max_ms` in `latencies`, runs 1; 2; 3 | 72851ee | b1c06c7 |
|---|---|---|
| `private` | 33; 33; 36 | 93; 85; 89 |
| `private` with `--no-loop-device` | 31; 31; 29 | 117; 106; 98 |
| `private` with a bind mount of each mount | 29; 28; 31 | 94; 93; 98 |
| `churn` | 28; 50; 86 | 44; 52; 44 |
| `shared-directory` | 80; 67; 84 | 48; 55; 53 |
| `pipeline` | 583; 851; 818 | 428; 329; 346 |
| `fsync` | 23; 20; 18 | 10; 12; 13 |
| `append` | 234; 204; 225 | 43; 43; 48 |
| Snakemake replay | 53; 109; 85 | 39; 42; 39 |
| `churn --observers` | 2,147; 1,913; 2,735 | 805; 1,216; 835 |

"Longest operation" omits `first_lookup_queued`. It was a `publish` in the last two runs of b1c06c7, and a `submit` in the other four.

- Default rates on 24 mounts are 34 to 72% below those of b1c06c7, and that of `append` 97%. Their medians are within 5% of those of 868b5c9.
- With a bind mount, a mount now commits every change. `private` then runs at 14% of the default rate, as it does with `--no-loop-device`.
- **`churn --observers` is worse than in both earlier series.** Its rate is 0.42 of that of b1c06c7, against 0.58 at e3a899d and 0.53 at 868b5c9. Its longest operation took 1.7 to 1.9 s,
  against 0.6 to 1.3 s and 0.5 s. The cause was not investigated.
- The sequential write is 15% slower than at b1c06c7, and the ranges no longer overlap.
- The rates on 24 mounts are higher than in the series of e3a899d, but so are those of the unchanged b1c06c7. That series had more steal time, so this shows no gain.

## Series of e3a899d

The method and the type of machine are those of [the earlier series](#series-of-868b5c9), with one more workload, which ran last in each round. A build's round took 100 to 106 s.
**Other tenants disturbed every round.** Steal time, summed over the cores, was 133, 486 and 405 s for b1c06c7, and 399, 338 and 213 s for e3a899d: 4 to 15% of the CPU time.

Every run of both builds finished, with no wrong answer and no error. The six Snakemake replays exited with 0, but their rates were lost: the script that summarized the reports read a JSON key that a replay lacks.
So the replay ran again by itself on a second machine, with no wrong answer and no error.

| Snakemake replay on 24 mounts, runs 1; 2; 3 | e3a899d | b1c06c7 |
|---|---|---|
| Calls/s | 50,439; 49,297; 47,380 | 107,763; 119,486; 119,662 |
| Largest `max_ms` in `latencies` | 51; 45; 50 | 55; 42; 46 |
| Steal time in a run of 7 to 8 s, summed over the cores, s | 0.6; 0.8; 0.4 | 2.7; 0.5; 0.4 |

| 24 mounts, runs 1; 2; 3 | e3a899d | b1c06c7 |
|---|---|---|
| `private`, files/s | 4,942; 5,203; 4,995 | 20,641; 16,247; 18,919 |
| `private` with `--no-loop-device`, files/s | 699; 741; 946 | 26,594; 10,344; 9,265 |
| `churn`, files/s | 2,668; 2,594; 2,900 | 6,321; 4,560; 4,888 |
| `shared-directory`, files/s | 1,751; 1,545; 1,933 | 3,419; 2,429; 2,779 |
| `pipeline`, files/s | 1,891; 2,132; 2,198 | 4,779; 3,051; 4,070 |
| `fsync`, files/s | 1,632; 2,150; 1,899 | 4,355; 2,775; 3,413 |
| `append`, records/s | 231; 260; 241 | 10,926; 10,359; 10,372 |
| First lookup p99 in `churn`, ms | 18.9; 20.6; 18.7 | 14.9; 22.5; 19.7 |
| First lookup p99 in `shared-directory`, ms | 15.9; 16.0; 12.2 | 8.0; 12.0; 10.6 |
| First lookup p99 in `pipeline`, ms | 36.4; 31.7; 37.5 | 29.0; 33.8; 28.8 |

| One mount, runs 1; 2; 3 | e3a899d | b1c06c7 |
|---|---|---|
| Repeated `stat` of a path of five components, µs | 339.62; 342.41; 391.62 | 3.65; 4.33; 3.86 |
| Cached sequential 4 KiB read, µs | 26.58; 35.37; 33.27 | 1.41; 1.49; 1.53 |
| Cached random 4 KiB read, µs | 27.74; 36.33; 36.17 | 1.58; 1.72; 1.71 |
| Cached sequential 128 KiB reads, MiB/s | 3,038; 2,605; 2,347 | 5,648; 5,373; 5,464 |
| Sequential write of 256 MiB with `fsync`, MiB/s | 378; 377; 376 | 394; 388; 357 |

| `churn --observers` on 100 mounts, runs 1; 2; 3 | e3a899d | b1c06c7 |
|---|---|---|
| Files/s | 7,154; 7,696; 8,960 | 15,568; 13,233; 12,607 |
| First lookup p99, ms | 246.4; 222.3; 186.6 | 149.9; 183.5; 188.7 |
| Longest operation, ms | 1,250; 805; 604 | 684; 960; 1,116 |

| Largest `max_ms` in `latencies`, runs 1; 2; 3 | e3a899d | b1c06c7 |
|---|---|---|
| `private` | 33; 32; 26 | 71; 69; 84 |
| `private` with `--no-loop-device` | 43; 45; 31 | 100; 55; 51 |
| `churn` | 131; 166; 194 | 52; 61; 63 |
| `shared-directory` | 115; 99; 101 | 58; 70; 78 |
| `pipeline` | 1,283; 847; 1,267 | 281; 380; 268 |
| `fsync` | 31; 27; 25 | 12; 23; 15 |
| `append` | 294; 302; 300 | 61; 59; 51 |
| `churn --observers` | 1,460; 1,267; 604 | 1,015; 1,191; 1,703 |

"Longest operation" omits `first_lookup_queued`. It was a `walk` in the third run of e3a899d, and a `publish` in the other five.

- Default rates on 24 mounts are 37 to 74% below those of b1c06c7, and that of `append` 98%.
- With `--no-loop-device`, which now commits every change, `private` runs at 15% of the default rate. Its ratio to b1c06c7 is uncertain, since that build's runs differ by 2.9x.
- The two series do not show what the fixes between 868b5c9 and e3a899d cost. The rates on several mounts are 20 to 36% lower here, but those of the unchanged b1c06c7 are 22 to 33% lower too.

## Series of 868b5c9

A new virtual machine ran nothing else: 32 AMD EPYC cores, 128 GiB, Linux 6.18.44, one ext4 disk. Builds are `cargo build --release -p logmerge`, with default settings and the same source of the load generator.
Each of three rounds ran b1c06c7 and then 868b5c9, with no untimed round. Each workload had a new cluster, under `timeout` and `unshare -n -m -p -f --mount-proc --kill-child`.
A build's round took 87 to 93 s. Steal time, summed over the cores, was 13.4, 6.5 and 1.9 s for b1c06c7, and 10.6, 2.9 and 2.8 s for 868b5c9.

**Every run of both builds finished, with no wrong answer and no error.**

### Runs

| 24 mounts, runs 1; 2; 3 | 868b5c9 | b1c06c7 |
|---|---|---|
| `private`, files/s | 7,024; 7,784; 7,777 | 26,387; 25,207; 27,110 |
| `churn`, files/s | 3,651; 3,754; 3,674 | 6,994; 7,244; 7,572 |
| `shared-directory`, files/s | 2,533; 2,774; 2,519 | 3,741; 3,858; 4,037 |
| `pipeline`, files/s | 3,105; 3,091; 3,043 | 5,202; 5,589; 5,511 |
| `fsync`, files/s | 2,507; 2,521; 2,478 | 4,525; 4,981; 4,815 |
| `append`, records/s | 318; 344; 378 | 12,412; 14,638; 13,214 |
| Snakemake replay, calls/s | 53,152; 52,890; 51,791 | 116,943; 124,694; 122,701 |
| First lookup p99 in `churn`, ms | 12.5; 10.6; 10.7 | 12.2; 11.1; 10.9 |
| First lookup p99 in `shared-directory`, ms | 8.4; 7.4; 6.9 | 6.8; 6.4; 5.9 |
| First lookup p99 in `pipeline`, ms | 27.5; 26.1; 26.5 | 26.1; 22.7; 24.9 |

| One mount, runs 1; 2; 3 | 868b5c9 | b1c06c7 |
|---|---|---|
| Repeated `stat` of a path of five components, µs | 287.65; 246.28; 250.41 | 3.88; 3.69; 3.78 |
| Cached sequential 4 KiB read, µs | 29.42; 23.77; 25.81 | 1.45; 1.42; 1.4 |
| Cached random 4 KiB read, µs | 27.98; 23.38; 27.18 | 1.6; 1.55; 1.55 |
| Cached sequential 128 KiB reads, MiB/s | 2,388; 3,093; 3,093 | 5,402; 5,967; 5,966 |
| Sequential write of 256 MiB with `fsync`, MiB/s | 410; 460; 443 | 422; 482; 491 |

| `churn --observers` on 100 mounts, runs 1; 2; 3 | 868b5c9 | b1c06c7 |
|---|---|---|
| Files/s | 9,632; 9,754; 9,631 | 16,844; 18,208; 18,836 |
| First lookup p99, ms | 110.6; 125.8; 116.9 | 138.4; 127.9; 121.1 |
| Longest operation, ms | 524; 497; 497 | 713; 531; 793 |

The longest operation was a `walk` in each run of 868b5c9, and a `publish`, a `walk` and a `publish` at b1c06c7. That row omits `first_lookup_queued`, which includes the wait for a thread
of the load generator. The next table includes it, and it is the maximum in every run of `shared-directory` and `pipeline`.

| Largest `max_ms` in `latencies`, runs 1; 2; 3 | 868b5c9 | b1c06c7 |
|---|---|---|
| `private` | 31; 36; 32 | 79; 89; 89 |
| `churn` | 109; 32; 26 | 44; 48; 40 |
| `shared-directory` | 72; 73; 76 | 58; 54; 48 |
| `pipeline` | 663; 621; 914 | 413; 321; 392 |
| `fsync` | 17; 20; 20 | 11; 10; 11 |
| `append` | 228; 219; 213 | 49; 46; 64 |
| Snakemake replay | 32; 36; 91 | 42; 41; 36 |
| `churn --observers` | 524; 497; 497 | 960; 847; 1,044 |

### Conclusions

- Rates on 24 mounts fell by 34 to 71%, and that of `append` by 97%. The ranges of the sequential write overlap.
- No fix was measured alone, and nothing was profiled or tuned. The probable causes are the removal of [the kernel's name and attribute cache](bugs/names-changing-mount-answers-from-cache.md)
  and, for `append`, of [append forwarding](bugs/locks-delegate-reads-stale-log.md).
- b1c06c7 also finished `churn --observers`. So these runs do not reproduce [the stall on 1,000 mounts](thousand-mounts.md), and do not show that it is fixed.
- MooseFS, mdtest, the cwltool and Toil traces and separate machines were not run again. The figures that left the manual are in [one-host-0.2.0.md](one-host-0.2.0.md).

## The program for one mount

Its argument is the mount point of a cluster with one mount. It checks each size and each byte, the bytes outside the timed intervals. A figure for reads is the median of five passes after a first one.

```python
import os, random, statistics, sys, time

MIB = 1 << 20
size = 256 * MIB
generator = random.Random(1)
data = b"".join(generator.randbytes(MIB) for _ in range(size // MIB))
os.makedirs(sys.argv[1] + "/a/b/c/d")
path = sys.argv[1] + "/a/b/c/d/file"

descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
start = time.perf_counter()
for offset in range(0, size, MIB):
    assert os.write(descriptor, memoryview(data)[offset : offset + MIB]) == MIB
os.fsync(descriptor)
print(f"write={size / MIB / (time.perf_counter() - start):.0f}MiB/s", end=" ", flush=True)
os.close(descriptor)

start, stat_count = time.perf_counter(), 0
while time.perf_counter() - start < 2:
    assert os.stat(path).st_size == size
    stat_count += 1
print(f"stat={2e6 / stat_count:.2f}us", end=" ", flush=True)

def measure_reads(offsets, length):
    descriptor, seconds = os.open(path, os.O_RDONLY), 0
    for offset in offsets:
        start = time.perf_counter()
        block = os.pread(descriptor, length, offset)
        seconds += time.perf_counter() - start
        assert block == data[offset : offset + length]
    os.close(descriptor)
    return seconds

def measure_cached_reads(offsets, length):
    return statistics.median([measure_reads(offsets, length) for _ in range(6)][1:])

seconds = measure_cached_reads(range(0, size, 128 << 10), 128 << 10)
print(f"sequential={size / MIB / seconds:.0f}MiB/s", end=" ", flush=True)
seconds = measure_cached_reads(range(0, size, 4096)[:10_000], 4096)
print(f"sequential4k={seconds * 100:.2f}us", end=" ", flush=True)
seconds = measure_cached_reads([generator.randrange(0, size, 4096) for _ in range(10_000)], 4096)
print(f"random4k={seconds * 100:.2f}us", end="")
```

## The program for `sync -f`

Its argument is `DIR/mnt` of a cluster with two mounts, started with or without `--mount-option=--legacy-kernel`. One mount writes, and the other checks every file after the timed interval.

```python
import random, subprocess, sys, time
from pathlib import Path

root, generator, contents = Path(sys.argv[1]), random.Random(1), []
start = time.perf_counter()
while time.perf_counter() - start < 5:
    path = root / "0" / str(len(contents))
    contents.append(generator.randbytes(1024))
    path.write_bytes(contents[-1])
    subprocess.run(["sync", "-f", path], check=True)
rate = len(contents) / (time.perf_counter() - start)
for index, data in enumerate(contents):
    assert (root / "1" / str(index)).read_bytes() == data
print(f"{rate:.0f} files/s", end="")
```
