# Where the time goes at full size

## The question

One host cannot say what limits `churn` on 600 mounts over 2 billion items: its 32 cores saturate at a tenth of the rate, and its round trips are a hundred times
shorter. The run has to show, at 40,000 files/s and at saturation, whether the machines compute or wait, which role ends the growth, and why the last hosts are last.

## Method

600 mounts on 150 four-core machines, 5 six-core servers, 16 four-core shard servers and 48 two-core stores, at least 2 ms apart, with default settings and a release build. That is 190 cores
below the mounts. Traffic passes through a tunnel that runs on the same cores. `bench populate` builds 2 billion items, and `churn` then runs with four threads on each mount.
`scripts/sample-host` samples every machine each 5 s, and `scripts/summarize-run` makes the tables. Each figure is from one run.

**The limit** is the rate at which the first group of machines would have no core left, at the least cost that we can name for a file:

| Resource | Least cost of one file | Files/s |
|---|---|---|
| 600 client cores | 6 FUSE requests that do the work, at the 9 µs of a round trip on one core, and 62 µs in the library for a private file ([replay.md](replay.md)). 0.5 lock messages, each with a reply, at 20 µs a packet. 136 µs | 4,400,000 |
| 64 shard server cores | The same 0.5 messages and replies: 20 µs | 3,200,000 |
| 96 store cores | A tenth of the files is read elsewhere at once. Without batching, each needs a request and a reply on three stores: 12 µs. And 4 KB of traffic at about 200 MB/s for a tunnel's core: 20 µs | 3,000,000 |
| 2,400 threads with one call each | Three files in ten have a hand-off, of at least two round trips of 3 ms: 1.8 ms | **1,300,000** |
| The leader | 160 B of output at the 216 MB/s that it reached here | 1,350,000 |

The 20 µs for a packet are from the echo server of [separate-machines.md](separate-machines.md). A first lookup needs at least a request, a revocation and a store write in series: three round trips, or 9 ms.

## Before the directory cache and the shard feed: 5d7a3f18

| | `populate` | `churn`, 40,500 offered; 180 + 60 s | `churn`, unlimited; lifetimes × 0.15; 25 + 25 s |
|---|---|---|---|
| Result | 2 billion items in 450 s | 37,855 files/s | 70,500 started a second; **37,658** with the tail |
| Limit | One server's apply thread, 89% busy | The offered rate | 1,300,000 |
| Half of the hosts, 90%, the last had finished, s | 420, 425, 443 | The last: 2.1 s after the end | The last: **21.8 s** after the end |
| First lookup p50 / p99, ms, by 10 s interval | | 41 to 54 / 245 to 570 | 53 to 62 / 491 to 843 |
| Longest call, s | | 8.4 | 2.8 |
| Clients: % computing, in the kernel, stolen, idle | 6, 4, 8, 82 | 11, 23, 19, 47 | 17, 34, 18, 32 |
| Shard servers: the same | 19, 7, 9, 65 | 12, 19, 22, 47 | 21, 27, 15, 37 |
| Stores: the same, and idle for a disk | 3, 11, 8, 77, 1 | 6, 21, 15, 56, 3 | 7, 26, 12, 51, 3 |
| The leader: % busy; MB/s sent | 65; 216 | 63; 24 | 69; 35 |
| CPU µs for each file: caller, mount, shard servers, stores, servers | 18, 2, 6, 2, 3 | 1,265, 3,185, 260, 225, 64 | 1,005, 2,712, 225, 184, 39 |
| For each file: FUSE requests, lock requests, shard messages, commits | | 56, 0.79, 2.0, 0.07 | 57, 0.95, 2.3, 0.05 |
| Mean wait, ms: a grant, a revocation, a commit at the leader | | 15.6, 10.6, 33 | 9.6, 9.7, 45 |

With `--observers --skewed` at 40,500 offered, it reached 26,731 files/s, with calls of up to 5.7 s. The progress lines of all runs showed no failed check.

**Where the time goes.** At saturation a thread spends 34 ms on a file. 3.7 ms of that are CPU time of the caller and its mount, and up to 5.3 ms are waits for a core. At least 8.4 ms are grants, as timed at the shards. The rest, about half,
is the network, stolen time, and waits for the 0.3 hand-offs to other threads; it was not measured apart. No group of machines is saturated.

**Why the last were last.**

1. **Slower machines.** The six clients that committed the least had 42 to 69% steal time, and committed a tenth to a fortieth of the median's items. Others wait for their locks and hand-offs.
2. **A convoy on one shard.** Each dip of the whole cluster, to as little as 28,000 files/s, came with mean grants of 100 to 340 ms on one shard server. It was 44% busy, and its revocations took 7 to 14 ms. The others granted in 3 to 30 ms.
3. **Merge rounds waited for starved workers.** A task takes 0.2 s, but rounds ended with 5 to 20 s in which almost no task started. At saturation the stores freed nothing for 25 s. A task had at most two attempts, and the second started only after
   twice the round's *longest* attempt. It now has up to four, from four times the mean on.

**What followed from it.** At the offered rate the mount costs 3.2 of the 5 ms of CPU time and its caller 1.3, so its cache comes first. The shard servers' apply time, a quarter of their CPU time, is repeated 16 times. Under `populate` it made four of them `SLOW`.

**A mistake.** The machines were released before it was clear that the coordinator's files had not been copied. So the reports are lost, with each call's latency and each host's end. The table has the progress lines and the samples of the other 218 machines.
The ends of `populate` are from those samples, to within 5 s. The run took 224 core-hours, and was not repeated.

## After the directory cache, the shard feed and the lock policy: 6c7eed8

The same layout, on other machines. **They had a third of the steal time**, 6% against 19% on the clients, so not all of the gain is ours. The counts do not depend on that.
`populate` collapsed and was stopped, so `churn` ran over **0.9 billion items**, not 2. No run had a wrong answer, an error or a lost host.

| | `populate`, 400 million items, with the fixes below | `churn`, 40,500 offered; 180 + 60 s | `churn`, unlimited; lifetimes × 0.15; 25 + 25 s |
|---|---|---|---|
| Result | 112 s: 3.6 million items/s, against 4.4 before | 40,515 started a second; 39,122 with the tail | **105,400** started a second; **72,961** with the tail |
| Limit | Not measured | The offered rate | 1,300,000: 18 times the result |
| Half of the hosts, 90%, the last had finished, s | 102.6, 105.9, 108.6 | 240, 241, 242 | **57.8**, 59.1, 61.1; the load ended at 50 |
| First lookup p50 / p99, ms | | 30 / 375 | 40 / 805 |
| `create`; `rename`; `unlink` of another node's file, p50 / p99, ms | | 0.5 / 5.5; 0.4 / 4.2; 15 / 398 | 0.5 / 3.1; 0.4 / 3.4; 36 / 944 |
| Longest call, s | | 1.5 | 3.0 |
| Clients: % computing, in the kernel, stolen, idle | | 9, 17, 6, 68 | 16, 27, 6, 51 |
| Shard servers: the same | | 10, 22, 8, 60 | 18, 29, 8, 45 |
| Stores: the same, and idle for a disk | | 6, 23, 9, 60, 2 | 8, 30, 8, 52, 2 |
| The leader: % busy; MB/s sent | | 62; 12 | 64; 18 |
| CPU µs for each file: caller, mount, shard servers, stores, servers | | 723, 2,058, 169, 214, 83 | 536, 1,821, 172, 156, 49 |
| For each file: FUSE requests, lock requests, shard messages, commits | | 18, 0.76, 2.0, 0.09 | 20, 0.94, 2.4, 0.04 |
| Mean wait, ms: a grant, a revocation, a commit at the leader | | 5.7, 6.5, 23 | 7.0, 10.8, 26 |
| A caller's ms for each file: local calls; calls that need another node | | 3.5; 11.5 | 4.0; 19.7 |

The last row counts first lookups, reads, remote unlinks, renames into shared directories and `rmdir` as needing another node. With `--observers --skewed`, the rate was 34,937 files/s.

**Where the time goes.** At saturation callers spend 83% of their time in the calls that need another node, while every group of machines is about half idle. At the offered rate a first lookup takes 30 ms, against the 9 ms of its three round trips.
A commit alone waits 23 ms at the leader. So the next gain is in how the nodes coordinate, with one durable step for a hand-off, and not in CPU time.

**Why the last were last.** At saturation it is no tail: half of the hosts needed 8 s more, for the reads and deletes that others had queued for them. Only the very last was a slow machine, with 64% steal time.
The dips of the first run did not recur at the offered rate.

**What stands in the way, and the measurement that shows it.**

| Obstacle | Measurement |
|---|---|
| A hand-off waits for a whole commit | 23 to 26 ms at the leader, for each forced commit |
| Slow hand-offs have a long tail, which is not traced | The p99 of a first lookup is 12 times its median, at a third of the peak rate |
| Lock traffic is unchanged | 2.0 shard messages for each file, against 1.1 with 300 clients on one host |
| The mount's CPU time is 2.3 times its target | 1.3 ms in the FUSE threads, 72 µs for each request, and 0.65 ms in the runtime's threads, which did not fall |
| The leader's runtime threads may have a limit of one core | They used 1.00 cores at 40,000 files/s and 0.99 at the peak, against 0.55 before. The cause is unknown |

Later work on one host [traced a tail](synchronized-clients.md) and [the commit's wait](commit-time-at-the-leader.md).

### The collapse of `populate`

The main tree had 466 million items after 310 s, a third of the earlier rate, and commits were throttled. One host had shown nothing of it. There were two causes.

1. A voter kept 16 MiB of changes for the shard servers. One Raft entry of this load has several MiB, and a voter applies several at once. So shard servers that were keeping up missed entries, and reloaded their whole index: the leader sent
   8 snapshots a second, and spent 3.2 cores in the threads that build the pages. A voter now keeps the last 2 s too.
2. Commits then took 0.8 s. The merge dispatcher took the oldest poll of a worker, which is close to its timeout, and only then opened an attempt through Raft. By reading, the poll expired meanwhile: the last tasks of each round expired one after another, for up to 40 s.
   It now opens the attempt first.

With both fixes on the same machines, the leader sent 16 snapshots, one to each shard server, and none of 4,972 attempts was abandoned. They were not measured apart, nor on 2 billion items. The second series took 262 core-hours.

## After the intent log

**The questions**, which one host cannot answer, since it saturates at a tenth of the rate:

1. What does the intent log gain at 600 mounts, on the same machines with `intent_record_limit=0`? Appends need all three stores, so a machine with much steal time could make it slower.
2. Were the clients' simultaneous probes the whole tail of a first lookup ([synchronized-clients.md](synchronized-clients.md))?
3. The last peak was bounded by its 2,400 threads. With three times as many, which role ends the growth?
4. Does `populate` reach 2 billion items with the shard feed?

The layout stays at 600 mounts, so that the tables compare. `populate` left its machines 82% idle, so it runs on 60 of them, and the other 90 are added afterward.

### Results: ea211b9c

One run each, in the order of the columns, on the same machines. `populate` built **2 billion items in 530 s** (hosts: half 497, 90% 518, the last 529), with no throttled commit. No run had a wrong answer, an error or a lost host,
and each verified its remaining files. None is long enough to count as sustained. The series took 215 core-hours.

| | 40,500 offered; 150 + 60 s | Unlimited, 4 threads | Unlimited, 12 threads | Unlimited, 4 threads, remounted without the intent log |
|---|---|---|---|---|
| Started a second; with the tail | 40,486; 40,249 | 92,000; 39,720 | **133,900; 84,735** | 107,600; 57,592 |
| Limit, as counted above | The offered rate | 1,300,000 | 1,350,000, the leader's | 1,300,000 |
| Half of the hosts, 90%, the last had finished, s. The unlimited loads ended at 50 | 210, 210, 210 | 79.2, 81.6, 82.8 | 61.6, 63.2, 64.4 | 67.9, 70.6, 71.6 |
| First lookup p50 / p99, ms | **22 / 180** | 39 / 463 | 73 / 776 | 46 / 411 |
| Rename into a shared directory; `unlink` of another node's file, p50 / p99, ms | 10 / 98; 17 / 185 | 10 / 338; 38 / 617 | 95 / 940; 72 / 759 | 10 / 177; 39 / 466 |
| Longest call, s | 0.7 | 1.8 | 3.2 | 1.4 |
| Clients: % computing, in the kernel, stolen, idle | 9, 16, 13, 62 | 8, 14, 10, 68 | 19, 27, 9, 45 | 12, 20, 10, 58 |
| Shard servers: the same | 9, 20, 13, 58 | 9, 16, 10, 65 | 19, 26, 10, 45 | 13, 20, 8, 59 |
| Stores: the same, and idle for a disk | 7, 24, 13, 53, 3 | 5, 20, 13, 59, 2 | 8, 26, 11, 52, 3 | 6, 20, 13, 59, 2 |
| The busiest server: % busy; MB/s sent | 46; 10 | 48; 10 | 56; 17 | 56; 13 |
| CPU µs for each file: caller, mount, shard servers, stores, servers | 765, 2,082, 164, 250, 53 | 538, 1,886, 169, 206, 49 | 588, 1,900, 159, 132, 35 | 575, 1,904, 162, 155, 41 |
| For each file: commits, intent records, shard messages | 0.018, 0.083, 1.9 | 0.026, 0.018, 2.4 | 0.020, 0.017, 2.5 | 0.048, 0, 2.3 |
| Mean wait, ms: a grant, a revocation, a commit at the leader | 3.4, 6.7, 9 | 6.1, 10.5, 12 | 7.8, 14.3, 22 | 5.9, 9.0, 25 |
| A caller's ms for each file: local calls; calls that need another node | 4.6; 8.4 | 5.9; 20.8 | 12.0; 42.3 | 5.3; 17.2 |
| The oldest unmerged commit, s | 18 | 37 | 35 | 39 |

The unlimited runs had lifetimes × 0.15, and 25 + 25 s. Their shares of time include the tail.

**The answers.**

1. **The intent log showed no gain at saturation; its run was 15% slower.** It halves the commits, but only 0.018 records were written for each file, against 0.083 at the offered rate. Why so few was not traced.
   The pair is also confounded. In the run with the log, two shard servers had 27 and 37% steal time, and their requests waited 213 s in all for the feed, against about 5 s without it. The other run had fresh mounts.
   At the offered rate, on twice the items and with twice the steal time of the previous series, the first lookup fell from 30 / 375 to 22 / 180 ms, and a commit's wait from 23 to 9 ms. That has no control on the same machines.
2. **The probes were not the whole tail.** The p99 is still 8 times the median, and a local `create` has a p99 of 25 times its median, which no other node causes. Steal time is the suspect, and was not separated.
3. **No role is saturated at 134,000 files/s.** Three times the threads gave a quarter to a half more, and the rename into a shared directory went from 10 to 95 ms. It is then the largest cost, at 17 of a caller's 54 ms.
   The busiest shard server was 77% busy against a mean of 55%. Whether the hot directories' shards or their holders form that queue is the next question.
4. `populate` no longer collapses.

The leader's runtime threads used 0.3 to 0.4 cores. Its profile was flat, so the earlier 1.0 did not recur and stays unexplained.

In the minute of the unmounts, the mounts logged 14,750 inode invalidations that failed with `EINVAL`. A bare FUSE connection on Linux 7.3 shows the cause: the invalidation of an unknown inode gives `ENOENT` before `umount`, and `EINVAL` after it.
The mount expected only `ENOENT` there. It now logs a failure only while `poll` shows a connection. An unmount with 200 cached files logged one such warning before, and logs none.
One client also lost a shard server near the end of the 12-thread run, and its shard was moved.

**Why the last were last.** There is no tail among the hosts: the last ends 1 to 2% after the 90%, and in each unlimited run it had over 60% steal time. But half of them need 12 to 29 s after that load,
for the reads and deletes that are queued behind the creates. So the rate with the tail is the honest one.

**What stands in the way of 200,000 files/s.**

| Obstacle | Measurement |
|---|---|
| Callers wait for other nodes | 78% of their time at the peak, with every group of machines 45% idle or more |
| Renames into shared directories queue | Ten times the median for three times the threads |
| One slow shard server delays everybody | Mean grants of 13 and 25 ms on the two with the most steal time, against 1 to 5 ms on most |
| Merging was not shown to keep up above 40,000 | Unmerged bytes grew to 9 to 12 GB, and first fell after about 45 s. The runs were too short to say whether that is flat |
| The mount's CPU time is twice its target | 1.9 ms for each file: 200,000 files/s would take 500 of the 600 client cores, callers included |

## Sustained, on 1,000 mounts

**The questions.** One host saturates at a tenth of these rates and holds a tenth of this tree, and no run of the current design has lasted 300 s.

1. Which rate of `churn` do 1,000 mounts sustain over 2 billion items, with full lifetimes and a flat backlog? Does merging or a role's CPU time end it?
2. Was the long end of the unlimited runs one starved machine? Every host has hand-offs queued at the slowest one, so all would end with it.
3. At 40,000 files/s on 600 mounts, what do the worst day, a silent client, two dead stores and a power cut of all stores cost? Are the history and the 2 billion items intact afterward?
4. What do `shared-directory`, `--skewed` and `--observers` reach at this size?

The layout below the mounts stays, so that the tables compare. A mount needs 1.9 ms of CPU time for a file, so 125 four-core machines are the fewest for 1,000 mounts above 100,000 files/s.
`populate` runs on 60 of them, and 50 are released before the faults.

### Results: 9b0e8d22

One run each, in the order of the columns, on machines at least 3 ms apart. No run had a wrong answer, an error, a lost host or a panic. The series took 290 core-hours.
**The machines were selected:** of 130 client machines, the five with the most steal time in the second run (53 to 62%) ran no benchmark in the third, and ten ran none in the fourth. Their mounts stayed and merged.

| | `populate` on 60 machines | 140,000 offered on 1,040 mounts; lifetimes × 0.15; 20 + 15 s | **102,000 offered on 1,000 mounts; 180 + 300 s** | 40,500 offered on 600 mounts; lifetimes × 0.15; 15 + 20 s |
|---|---|---|---|---|
| Threads on each mount; client machines | | 8; 130 | 8; 125 | 4; 120 |
| Started a second; with the tail and the last commit | 2 billion items in 646 s | 119,620; 84,341 | 98,824; **94,982** | 40,127; 37,761 |
| Limit, as counted above | One server's apply thread, 80% busy | 1,350,000, the leader's | The same: 14 times the result | The offered rate |
| Half of the hosts, 90%, the last had finished, s | 567, 579, **646** | 38.8, 40.1, 41.1 | 483, 486, 492 | 35.4, 35.7, 36.2 |
| First lookup p50 / p99, ms | | 106 / 468 | 74 / 893 | 49 / 382 |
| The same with the wait for the reader's thread | | 166 / 2,072 | 116 / 2,349 | 65 / 583 |
| `create`; rename into a shared directory; `unlink` of another node's file, p50 / p99, ms | | 1.7 / 38; 32 / 242; 105 / 482 | 1.2 / 36; 22 / 415; 62 / 923 | 0.8 / 16; 8 / 74; 45 / 419 |
| Longest call, s | | 1.4 | 6.0 | 1.1 |
| Clients: % computing, in the kernel, stolen, idle | 13, 5, 7, 75 | 25, 35, 14, 26 | 27, 35, 14, 24 | 15, 23, 17, 45 |
| Shard servers: the same | 1, 3, 4, 92 | 20, 29, 9, 42 | 20, 31, 11, 38 | 13, 26, 16, 45 |
| Stores: the same, and idle for a disk | 2, 10, 8, 79, 1 | 9, 32, 10, 43, 6 | 11, 38, 13, 32, 5 | 7, 28, 12, 48, 5 |
| The busiest server: % busy; MB/s sent | 65; 50 | 71; 16 | 65; 20 | 62; 10 |
| CPU µs for each file: caller, mount, shard servers, stores, servers | 19, 2, 1, 2, 4 | 684, 2,169, 161, 135, 38 | 601, 2,007, 148, 148, 36 | 811, 2,909, 265, 237, 63 |
| ms for each file that the mounts' threads wait for a core | | 15.6 | 11.9 | 3.8 |
| Mean wait, ms: a grant, a revocation, a commit at the leader | | 8.9, 17, 61 | 8.3, 15, 41 | 5.5, 12, 27 |
| A caller's ms for each file: local calls; calls that need another node | | 19; 34 | 16; 31 | 8; 17 |
| Largest RSS, MiB: mount, shard server, store, server | 58, 177, 167, 1,936 | 118, 317, 230, 1,626 | 285, 557, 295, 1,366 | 288, 620, 283, 1,234 |

The second run began while the last host of `populate` was still working, and did not verify its remaining files.

**The sustained run** deleted as many files as it created, and throttled no commit. Unmerged bytes alternated between about 4 and 6 GB with each round, at most 8.1; the second half had 0.98 of the first. The oldest commit was 38 s old.
For each file it had 20 FUSE requests, 2.2 shard messages, 0.019 commits, 0.055 intent records and 0.25 name readaheads. 49 s into the warm-up the leader stepped down, since it reached a majority in 55 ms and a follower in 1.6.
**It did not meet its offered rate.** 1.26 million files were never started, and one file in a hundred started over 140 s late. The 10 s intervals of the timed phase had 88,800 to 103,700 files/s.

**The answers.**

1. **95,000 files/s; the target of 200,000 is missed.** Merging keeps up, and no server or store is saturated. The client machines are the nearest limit: a file takes 3.2 ms of them, so 200,000 would need 640 cores without any steal time.
   Even local calls wait, for a core. The kernel's [rename mutex](rename-mutex.md) is no limit at this rate: on five machines, 2% of the callers' samples were in it, and 55% waited for the mount.
2. **Probably.** The last host of `populate` and of the second run was the same machine, with 36 and 62% steal time. It ended `populate` 55 s after the next host, although the second run shared it for most of those. The last one of the sustained run had 37%. There was no control with that machine.
3. See [the faults](#faults-at-40000-filess).
4. See [the short runs](#short-runs).

The first lookup at 40,000 files/s is twice that of the previous series. The runs do not compare: this one had shorter lifetimes, a tenth of the warm-up, 120 machines for 150, and more steal time. A regression is not excluded.

#### Faults at 40,000 files/s

One run of `churn --threads 8 --rate 40500 --time-scale 0.15` for 160 s, on 600 mounts of 75 machines: 39,883 files/s with the faults. Twelve mounts on six machines ran `faults workload`. Three of those machines ran no benchmark, and took the clients' faults.

| Second | Fault | Files in the worst second | Seconds below half of the rate | Longest call, s |
|---|---|---|---|---|
| 23 | With 3,632 trees waiting and 468 attempts running: the leader, a store, 8 workers and 16 mounts are killed. 22 of those had a task at the leader's death | 26,639 | 0 | 1.8 |
| 55 | A machine is cut off for 16 s, while one of its mounts lists the hot directories | 39,585 | 0 | 7.1 |
| 80 | Two stores are cut off for 14 s | 38,527 | 0 | 6.7 |
| 103 | Two witnesses are killed for 10 s | 39,423 | 0 | 1.2 |
| 123 | All 48 stores lose power, and are started 1 to 2 s later | 12,459 | 2 | 3.8 |

Without a fault, the longest call of a second was 0.4 to 1.5 s. The cut-off mount had listed only the three hottest directories, and two of 48 stores share fewer placement groups than two of 12. So both are milder than F2 and F3.

- The history had 252,151 operations and no violation at a skew bound of 10 ms; the offsets spanned 8 ms afterward. The servers logged at info level, so the checks of commit events did not run.
- Only the 16 killed mounts and two of the cut-off ones were fenced.
- `fsck --concurrency 32` was clean on 2,029 million items: 255 s and 285 MiB on eight cores. It did not read data blocks.
- `du --inodes --concurrency 64 /` took 177 s and 371 MiB on another such machine. Both counted 981,443,762 inodes.
- `snapshot create` then took 0.14 s, with nothing to merge. That command came from a later development build.

**A new leader does not hurry with a backlog.** The old one had started 703 attempts within a second of the resume. Its successor started 57 a second, the pace of a routine round, and retired the trees 18 s after the resume. This was not changed.

#### Short runs

600 mounts on 75 machines with six threads each, while `fsck` and `du` read the whole tree.

| Load | Warm-up + timed, s | Started a second; with the tail | First lookup p50 / p99, ms | Longest call, s |
|---|---|---|---|---|
| `shared-directory`, 41,000 offered | 8 + 15 | **19,674; 11,306** | 40 / 264 | 3.1 |
| `churn --skewed`, 40,500 offered, lifetimes × 0.15 | 10 + 15 | 38,777; 36,386 | 33 / 442 | 2.1 |
| `churn --observers`, the same | 10 + 15 | 39,121; 32,568 | 36 / 457 | 6.1 |

In `shared-directory` a create took 46 ms, so the 3,600 threads bounded the rate. Its messages were spread over all shard servers, and every group of machines was about 60% idle. More threads were not tried.

`drain` merged 3,000 trees with 927,000 files in 3.6 s, or 256,000 files/s, while 40,186 arrived. Those were the mounts' workers, and not 64 dedicated ones.
In the sustained run the workers took 62 µs for each file, which by arithmetic is a million files/s on 64 cores.

**What stands in the way of 200,000 files/s.**

| Obstacle | Measurement |
|---|---|
| The mount's CPU time is over twice its target | 2.0 ms for each file. Its threads wait six times as long for a core |
| The stores would be next | 49% busy without steal time at 95,000, three quarters of that in the kernel. The shard servers were at 51% |
| Callers wait for other nodes | Two thirds of their time. A commit takes 41 ms at the leader, against 9 ms at 40,000 in the previous series |
| The slowest machine sets the end | Above |
