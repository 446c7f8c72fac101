# The second series on 600 machines

600 one-core clients, 7 eight-core servers and 48 two-core stores, as in [separate-machines.md](separate-machines.md), with release builds
and default settings. All long `churn` runs are listed, and the other workloads are [below](#other-workloads). They ran on one cluster whose main tree grew from 50 to over 245 million items.

## Draining

At 7d5eb84, 64 workers merged 3,600 trees (3.7 million files, 7.4% of 50 million items) in 6.9 s while 40,544 files/s arrived. All 600 mounts
then unmounted within 0.6 s, with no election. Two rehearsals on one machine (600 library clients, 16 workers) had merged 261,000 and 558,000 files/s.

## `churn`

| Run | Commit | Warm-up, s | Offered | Files/s | Backlog growth | First lookup p50 / p99, ms | Remarks |
|---|---|---|---|---|---|---|---|
| 1 | 7d5eb84 | 180 | 41,000 | 39,986 | **1.31** | 175 / 487 | The lock thread was profiled, and pinned to a core from second 312 |
| 2 | 7d5eb84 | 200 | 40,500 | 40,323 | **1.11** | 125 / 294 | |
| 3 | 515b1f2 | 200 | 40,500 | 40,495 | **Just over 1.10** | 149 / 300 | **Failed its checks**; see below |
| 4 | 515b1f2 | 330 | 40,500 | 41,051 | **1.16** | 173 / 327 | Includes catching up on the warm-up |

No commit was throttled or stayed unmerged for over 14 s in runs 1 to 3, but each failed the flat-backlog limit of 1.10. The lock thread
saturates at about second 170, when deletes reach their full rate, and recovers slowly as clients finish their first walks into each other's
2,400 directories. While it is saturated, more files are already committed when they are revoked, so there are fewer commits (1,750 against 2,500 a
second) and fewer log bytes (455 against 570 MB). The "growth" is that recovery. Run 4 therefore had a longer warm-up, but was still saturated at its end and failed the limit too.

In run 3, one client machine lost its network links to many stores and peers for about 80 s of the warm-up, and was fenced three times. Its benchmark
process lived on, so the benchmark counted 2,474 wrong answers and 13 `EIO`. The ten wrong answers that the report lists are all missing files of that
machine, no other client was fenced, and the count fits the changes that P6 lets those fences lose. The rest were not checked one by one.

## The lock thread

At saturation it handles 50,000 to 58,000 messages a second. In 1,992 samples, searching the holder maps took about 27%, waking the session threads 13%
and passing messages to them 4%. 515b1f2 dispatches after up to 256 updates instead of 32, and a release ignores grants in transit for other groups.
The expected gain was 17%. **None showed**: a saturated sample gave 50,600 messages a second, against 49,700 and 54,300 before. Below saturation the first
lookup's median fell from 63 to 106 ms to 47 to 61, in one run each on machines whose speed varies.

One client's requests in 34 s of run 3, in which it created about 2,300 files:

| Lock | Requests | Revocations received |
|---|---|---|
| A file's name in a task directory | 380 | 407 |
| A task directory's name: a walk; `rmdir` | 370; 102 | 111; 181 |
| A name in a shared directory | 287 | 46 |
| An inode that did not come with its name | 228 | 146 |
| A first walk into a thread's directory | 154 | 0 |

The inode requests and the revocations by `rmdir` look avoidable, and are a quarter of the total. Partitioned lock tables remain the way to a multiple.

## Faults

One run of 225 s at 40,500 files/s (515b1f2). Twenty mounts also ran `bench fsync`, whose longest `fsync` is the commit stall.

| Second | Fault | Longest `fsync` | Longest operation |
|---|---|---|---|
| 35 | A store loses power | 0.09 s | As without a fault |
| 45 | A client, which is also a worker, loses power | 0.13 s | 11.1 s, for three operations; the rate did not fall |
| 65 | A relaying follower loses power | 0.75 s | 1.7 s |
| 77 | The leader loses power | 2.5 s | 5.0 s |
| 174 | With 3,594 trees waiting: 12 clients as each starts a merge task, the leader after 15 of 979 tasks are spliced, and a store | 4.0 s | 14.1 s |

Each failover took one election. In the last, lock recovery waited 11 s for the dead clients, and the backlog was merged 14 s after merging resumed. The
benchmark had no wrong answer or error, and 15 uncommitted changes of dead clients. The history of 30 other processes (59,810 operations) had no violation
at a skew bound of 10 ms; the measured offsets spanned 8 ms. The servers logged at info level, so the checks of commit events did not run.

## Mistakes

- The rehearsal's test for "is the leader" matched the metric's help text, and killed all three servers.
- Run 2 was meant to test 515b1f2, but the new binary had not reached the machines. A checksum showed that.

## Checks after this series

| Check | Commit | Result |
|---|---|---|
| 10,000 simulation seeds | 3d4ab72 | Two fail. Seed 7929 has a stuck operation. In seed 5507 a read returns `EIO` with no fence, while the disks of stores 0, 1 and 3 fail; not diagnosed further |
| `faults run`, seeds 700 to 707 | 7b890cb | Seed 706 hangs after a drain, a pause and a one-way partition |
| `fsx`, 50 runs of 20,000 operations | 7b890cb | Pass |
| The original pjdfstest | 7b890cb | 8,794 of the 8,798 cases that it ran pass; the rest are directory link counts |

## A third series, with lock partitions

965447d, on 7 eight-core servers, 24 two-core stores and 100 two-core machines with six mounts each; 600 client machines no longer fitted the budget. The least
round trip was 3 ms. The tree had 201 million items. There was one `churn` run, with `--threads 3 --rate 40500 --warmup 190s --duration 300s`.

It gave **40,507 files/s** in steady state, with a backlog growth of 0.996, no commit throttled or unmerged for over 27 s, and no wrong answer, error or fenced mount.
The first lookup took 66 ms at p50 and **327 ms** at p99. All 600 mounts peaked at 160 to 175 MiB.

**The leader was changed on purpose.** The first one ran on the slowest of the seven machines: a Python loop took 0.28 s of CPU there, under load, and 0.14 s on the fastest.
It was killed at second 204, which was meant to be within the warm-up. The machine with the most stolen CPU time was paused for 2.5 s so that it could not
win, and the fastest one won. The longest operation of that failover took 5.3 s. The timed phase includes the stall and the catching up.

| Leader | Seconds | Files/s | Messages/s | Applying, busy | In the lock table; of that waiting, s/s | Mean commit, ms | First lookup p50 / p99, ms |
|---|---|---|---|---|---|---|---|
| Slowest | 180 to 200 | 38,600 to 38,800 | 42,000 | 94 to 98% | 2.3; 0.9 | 80 to 117 | 144 to 152 / 380 to 407 |
| Fastest | 360 to 480 | As offered | About 44,000 | 58 to 78% | 1.0; 0.15 | 10 to 16 | 49 to 70 / 236 to 302 |

So the bottleneck has moved from the lock thread to the thread that applies commits. Its largest entries in a profile were `Table::insert_rows` and searches
of the persistent maps. The latency did not improve as hoped: 30 mounts at 2,025 files/s, on smaller servers, already had a p99 of 48 ms (f9deca6).
At full load a revocation alone took 15 ms, and a sampled client machine was 66% busy.

**`fsck` has no result for this run.** It was given 80 s, during the three short runs below, and had not finished. The trees held over 5 GiB, so the
probable limit is one machine's network. The cluster could not be kept for a second attempt.

`shared-directory` ran at about 11,000 files/s between listings, but each listing stalled every creator for 4 to 5 s ([lock-partitions.md](lock-partitions.md)).

## Other workloads

One run each. Rows marked † are from the third series.

| Workload | Mounts × threads | Warm-up + timed, s | Offered per second | Files/s | Latency p50 / p99 / p99.9, ms |
|---|---|---|---|---|---|
| `churn`, with the first lookup's latency | 30 × 4 | 8 + 12 | 2,025 | 1,988 | 26 / 62 / 171 |
| | 120 × 4 | 8 + 12 | 8,100 | 8,005 | 34 / 88 / 108 |
| | 300 × 4 | 8 + 12 | 20,250 | 19,846 | 58 / 143 / 191 |
| | 600 × 4 | 200 + 300 | 40,500 | 40,323 | 125 / 294 / 375 |
| | 600 × 3 † | 190 + 300 | 40,500 | 40,507 | 66 / 327 / 625 |
| | 1,000 × 2, on 600 machines | 20 + 50 | 40,500 | 39,866 | 106 / 277 / 401 |
| `private`, from create to rename | 600 × 1 | 180 + 300 | 150,000 | 149,384 | 0.45 / 5.2 / 19 |
| `fsync`, that call | 600 × 2 | 5 + 25 | 20,000 | 18,351 | 22 / 144 / 182 |
| | 600 × 2 † | 3 + 10 | 20,000 | 19,724 | 21 / 56 / 105 |
| `shared-directory`, first lookup | 600 × 4 | 10 + 30 | 10,500 | 10,580 | 35 / 108 / 478 |
| | 600 × 4 † | 8 + 15 | 11,000 | **6,865** | 65 / 675 / 3,154 |
| `pipeline`, first lookup | 600 × 4 | 10 + 30 | 1,080 tasks | 1,044 tasks | 42 / 126 / 155 |
| | 600 × 4 † | 5 + 15 | 1,100 tasks | **719 tasks** | 88 / 371 / 457 |

- At least 600 mounts were connected in every row, so all sessions were relayed. The short `churn` and `fsync` runs delete about half as many files as they create, or fewer.
- Only `private` and `churn` † are sustained figures. In the other 300 s run of `churn`, unmerged bytes rose by 11%, and the limit for a flat backlog is 10%.
- **`churn` † needed a fast leader.** The slowest server led at first and reached 38,800 files/s. It was killed 14 s into the timed phase, and the fastest was elected.
- In `shared-directory` †, each listing stalled the creators for 4 to 5 s. [The fix](lock-partitions.md#a-listing-stalled-all-writers-of-its-directory) has run only on one host.
- `pipeline` † started 988 tasks a second, and took 5.6 s more to finish them.
- Under `churn`, mounts peaked at 230 MiB and the leader at 2.0 GiB.
