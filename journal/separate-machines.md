# Runs on separate machines

All machines are AMD EPYC virtual machines with Linux 7.3, about 2 ms apart. Their traffic passes through a single-threaded tunnel, their
processors differ by up to 2x, and waking another core costs about 50 µs. A bare echo server answers 47,000 requests a second on eight cores
and 41,000 on two. Every figure is from one run. Binaries before 4bbb544 were built at `opt-level = 2` without LTO.

## Power loss and partitions

Commit 375f24d: 3 servers, 8 stores and 40 mounts under `faults workload`. Power was cut, dropping unsynced writes, on one store, all servers,
all stores, one client, and then everything. There were three partitions: full, one-way, and from the stores only. 251,722 operations, 48
fences, no violation, and a clean `fsck --read-data`.

The first check of that history failed, for two reasons.

- It was given a clock skew bound of 50 ms, which was a guess. Both stale reads came from one machine, just over 50 ms after the write. The
  skew between clients was then measured at 74 ms, with that machine the furthest ahead, and the history passes at 80 ms. Later runs set the clocks first.
- Two directory renames returned the `EIO` that reports a lost change. The checker did not yet know that rule; see `audit.md`.

The test was repeated at f9deca6, with lock partitions and pipelined commits: 3 servers, 4 stores and 10 relayed mounts on 12 machines. Power was cut on all stores, all
servers, one client machine, and then everything, and there was one full and one one-way partition. 422,751 operations, 16 fences, no violation at the first check, and a clean
`fsck --read-data`. The skew bound was 10 ms. The clocks were set to within 1 ms before the run; the measurement after it failed.

It was repeated at 288d878, where a flush confirms blocks under a new epoch: 3 servers, 4 stores and 6 mounts on 10 machines. Power was cut on three stores in turn, all stores, all servers,
one client machine and everything, with the same two partitions. 438,869 operations, 12 fences, no violation at a skew bound of 10 ms, and a clean `fsck --read-data`. The offsets spanned
8 ms afterward. An earlier run of that plan also had a clean `fsck`, but its history could not be checked: the machines were released before one host's files had been copied.

## From 8,500 files a second upward

`lock-transfer.md` has the steps with 600 library clients on 40 machines, which reached 24,000. The runs below have 600 mounts on 600 one-core
machines, 7 eight-core servers, 48 two-core stores and a main tree of 200 million items.

| Commit | Threads per mount | Change | Files/s | Leader: messages/s; lock task busy |
|---|---|---|---|---|
| 44cc4d4 | 1 | The first 128 clients stay connected to the leader | Not measured alone; 17,365 with the faults below | 39,000; 62% |
| 8385095 | 4 | Every client moves to a relay | 38,864 of 40,000 offered; first lookup p50 158 ms, p99 340 | 49,000; 68% |

With one thread a client is bound by latency: it needs about 0.7 lock requests a file, and each took 15 to 25 ms at that load. The two changes
of the second row were not measured apart. In that run a store was replaced by an empty one during the warm-up.

## The worst day

During the first row's run, merging was paused until 3,460 trees waited. Five seconds after it resumed, the leader, a store and ten further
mounts were killed together. None of the ten had been given a merge task in those seconds, so that part of the scenario is still untested.

- The benchmark had no wrong answer and no error. The history of 30 other workload processes (116,656 operations) had no violation, and `fsck` was clean.
- The backlog was merged 23 s after the kill. Exactly the ten dead clients were fenced.
- The longest operation took 20.4 s. Three leaders were elected in 8.7 s, and the last then waited 11 s for the dead clients. The first two were
  presumably drowned by 600 lock reports at once. Clients now spread their reports over up to a quarter of a lease, and store reports no longer wait for
  the soft state's mutex. A failover at this scale has not been timed since.
- Throughput stayed lower afterwards. A client that found no relay within 500 ms stayed on the leader for good; now it keeps looking.

## Mistakes and other findings

- 546 mounts that unmounted within 20 s deposed the leader, and an `fsck` gave up. Removing a client scans every inode group in which it has held a
  lock, and each stream did that under the mutex on a thread that Raft needs. Moving the removal into the lock task **did not cure it**: at 4bbb544 the
  same unmounts caused six elections in 26 s, and the last leader fenced 147 client ids that had not reported. Whether those were only the exited mounts
  was not checked; `fsck` was clean. The next suspects are that the lock task never yields, so a task that it wakes may wait behind it, and the scan itself.
- A third `churn` run, at 4bbb544 with LTO and at most one Raft entry every 2 ms, has no result: two client machines were lost, which ends a benchmark.
  In its warm-up, Raft entries had fallen from 1,400 to 280 a second and the leader's TCP segments from 133,000 to 101,000, at the same message rate.
- `bench drain` shared no files, unlike the `churn` that it documents. The leader granting no locks gave it away. Drain figures from before 4bbb544 are for `private` load.
- Removing a directory costs a revocation for each client that ever read it, so a benchmark's clean-up takes over a minute with 600 clients.
- The full `bench drain` run ended after 4 minutes, when two more client machines were lost. A sampled mount was at 88 MiB of 4 GiB, so memory is an unlikely
  cause. Its backlog was then merged with no load, in 20 s. The runs queued behind it (1,000 mounts, `shared-directory`, `private`, `pipeline`) never started.
  At this size a benchmark has to survive the loss of a host, or at least print what it has.
