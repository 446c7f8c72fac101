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
