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

**What followed from it.** The mount costs 4 of the 5 ms of CPU time, so its cache comes first. The shard servers' apply time, a quarter of their CPU time, is repeated 16 times. Under `populate` it made four of them `SLOW`.

**A mistake.** The machines were released before it was clear that the coordinator's files had not been copied. So the reports are lost, with each call's latency and each host's end. The table has the progress lines and the samples of the other 218 machines.
The ends of `populate` are from those samples, to within 5 s. The run took 224 core-hours, and was not repeated.
