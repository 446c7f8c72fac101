# What the fixes of 0.4.0 cost

These runs used the commands of [Performance](../docs/performance.md), which now has [later figures](one-host-with-directory-cache.md). None was discarded, and none had a wrong answer or an error.
Release builds of 0a3338e and c149a35 alternated for three rounds, on a virtual machine with 32 AMD EPYC cores, 128 GiB, Linux 6.18.44 and ext4.
A second series, on another such machine, has runs 4 to 9 of `private`, the rate sweep, [14 shard servers and the emulated delays](emulated-delays.md#costs).
c149a35 precedes the split of the adapter, the client's components and the last fixes of the replay.

Steal time is summed over the cores, for the 6 to 13 s of a workload with its cluster's start and stop. 4 s are about 1% of a run of `private` or `churn`, and the worst run lost 29%.

| 24 mounts, each run | c149a35 | 0a3338e | Ratio of medians |
|---|---|---|---|
| `private`, rate per second | 6,226; 5,551; 6,231; 4,614; 6,914; 6,408; 6,568; 6,940; 7,385 | 7,453; 5,503; 6,308; 5,133; 4,698; 5,995; 6,984; 6,295; 7,257 | 1.02 |
| `private`, largest `max_ms` (first series) | 30; 29; 36 | 41; 33; 35 |  |
| `private`, steal time, s | 91.2; 11.3; 6.7; 74.1; 3.5; 7.9; 3.9; 1.2; 1.8 | 0.7; 32.0; 30.4; 55.7; 68.5; 12.9; 2.7; 5.1; 0.5 |  |
| `churn`, rate per second | 3,749; 3,790; 3,559 | 3,438; 1,630; 2,059 | 1.82 |
| `churn`, first lookup p50, ms | 6.16; 6.06; 6.16 | 5.8; 14.16; 12.65 | 0.49 |
| `churn`, first lookup p99, ms | 16.12; 13.11; 14.81 | 10.49; 34.34; 28.05 | 0.53 |
| `churn`, largest `max_ms` (first series) | 35; 40; 43 | 28; 85; 72 |  |
| `churn`, steal time, s | 2.5; 3.7; 4.5 | 1.4; 64.4; 111.4 |  |
| `shared-directory`, rate per second | 2,526; 2,706; 2,011 | 2,540; 2,134; 1,455 | 1.18 |
| `shared-directory`, first lookup p50, ms | 4; 3.65; 4.52 | 3.38; 4.52; 5.44 | 0.88 |
| `shared-directory`, first lookup p99, ms | 9.11; 8.22; 14.75 | 7.41; 11.67; 21.23 | 0.78 |
| `shared-directory`, largest `max_ms` (first series) | 73; 62; 127 | 77; 104; 146 |  |
| `shared-directory`, steal time, s | 0.9; 0.1; 20.1 | 0.6; 12.1; 44.1 |  |
| `pipeline`, rate per second | 3,177; 3,259; 2,075 | 2,873; 3,026; 3,173 | 1.05 |
| `pipeline`, first lookup p50, ms | 3.16; 3.08; 5.37 | 3.01; 3.31; 3.01 | 1.05 |
| `pipeline`, first lookup p99, ms | 25.03; 29.49; 33.03 | 28.84; 27.39; 28.7 | 1.03 |
| `pipeline`, largest `max_ms` (first series) | 726; 835; 893 | 801; 793; 684 |  |
| `pipeline`, steal time, s | 0.5; 0.1; 37.9 | 1.1; 1.5; 0.2 |  |
| `fsync`, rate per second | 2,598; 2,680; 2,669 | 2,388; 2,518; 2,598 | 1.06 |
| `fsync`, largest `max_ms` (first series) | 19; 23; 19 | 17; 21; 21 |  |
| `fsync`, steal time, s | 0.4; 0.3; 1.3 | 0.7; 1.1; 0.4 |  |
| `append`, rate per second | 348; 355; 327 | 349; 313; 330 | 1.05 |
| `append`, largest `max_ms` (first series) | 228; 226; 218 | 226; 254; 229 |  |
| `append`, steal time, s | 0.0; 0.0; 0.1 | 0.0; 0.0; 0.0 |  |

- **No loss of rate is shown, and no gain either.** Steal time explains more than the build does. Two runs of `churn` and of `shared-directory` at 0a3338e were disturbed, so those ratios flatter c149a35.
- After the first series, `private` seemed 16% slower than the one quiet run of 0a3338e. That guess was wrong: the two quietest runs of each build gave 6,940 and 7,385 against 7,257 and 7,453 files/s.
- **The first lookup may be slower at saturation.** Its p99 in `churn` is 13.1 to 16.1 ms, against 10.5 ms in the one quiet run of 0a3338e, which was also 8% lower in rate.
  In `shared-directory` it is 8.2 and 9.1 ms against 7.4 ms. One quiet run does not settle this.

| `churn --rate` at c149a35 | Files/s | First lookup p50, ms | First lookup p99, ms | Steal time, s |
|---|---|---|---|---|
| 500 | 487; 487; 487 | 5.96; 5.67; 4.62 | 8.59; 8.16; 6.29 | 0.7; 0.1; 0.0 |
| 1,500 | 1,516; 1,516; 1,517 | 5.87; 6.23; 4.95 | 8.39; 9.37; 7.05 | 1.0; 0.2; 0.0 |
| 2,500 | 2,525; 2,518; 2,516 | 5.77; 6.03; 5.93 | 10.09; 9.7; 10.22 | 5.0; 1.2; 5.2 |
| 3,000 | 3,006; 2,915; 3,004 | 5.77; 6.29; 5.57 | 9.63; 11.99; 9.37 | 2.5; 6.0; 2.1 |

The manual's former plot had the medians of these rows and of `churn` above, drawn with `write_plot` of `scripts/plot-merge`.

`scripts/demo` ran once in a new checkout of c149a35 that was already built: 40 s, 1,114 files/s, no wrong answer, no error and a clean `fsck`.

## After the restructuring

Commit fcc2f30 has the split adapter, the client's components and the last fixes of the replay. It ran alternately with 0a3338e on another virtual machine of the same type, with the same commands.
Steal time was under 1 s of each workload's run, so this is the quietest comparison. No run had a wrong answer or an error.

| 24 mounts, runs 1; 2; 3 | 0a3338e | fcc2f30 | Medians |
|---|---|---|---|
| `private`, files/s | 7,408; 7,187; 7,474 | 6,685; 7,072; 7,231 | 0.95x |
| `churn`, files/s | 3,383; 3,414; 3,546 | 3,383; 3,350; 3,347 | 0.98x |
| `pipeline`, files/s | 2,665; 2,747; 2,762 | 2,593; 2,701; 2,782 | 0.98x |
| `churn`, first lookup p50, ms | 6.0; 6.1; 5.8 | 6.2; 5.8; 5.8 | 0.97x |
| `churn`, first lookup p99, ms | 12.3; 11.9; 11.1 | 11.3; 10.4; 11.5 | 0.95x |
| `pipeline`, first lookup p50, ms | 3.3; 3.2; 3.0 | 3.3; 3.2; 3.3 | 1.02x |
| `pipeline`, first lookup p99, ms | 29.2; 27.8; 28.3 | 27.7; 30.8; 28.8 | 1.02x |

So the fixes and the restructuring together cost about 5% of `private` and 2% of the others; the operation log is the probable part. The suspected rise of the first lookup's p99 did not appear.
