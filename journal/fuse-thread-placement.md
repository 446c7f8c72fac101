# Serving a request on its caller's core

After kernel caching, `private` on 24 mounts ran at 19,000 files/s: 1.2 ms for 12 to 15 requests. The scheduler wakes the daemon, and then
the caller, on a halted core. Measured on a quiet 32-core EPYC virtual machine with Linux 6.18. Its speed varied by up to 3x
between series.

FUSE over io_uring needs the module parameter `enable_uring`, which is off by default, so it was not tried.

## A model

Two processes exchange a futex and do 11 µs of work per exchange. One run of 0.8 s each; µs per exchange.

| Server | 1 pair | 24 pairs |
|---|---|---|
| Default scheduling | 91 | 80 |
| Polls | 31 | 43 |
| `SCHED_IDLE` | 90 | 57 |
| Pinned to the caller's core, `SCHED_FIFO` | 86 | 36 |
| **Pinned to the caller's core, `SCHED_IDLE`** | 23 | 29 |

Pinning alone fails because the reply finds the caller's core busy, and wakes the caller on another.

## The real daemon

`private`, files/s. The first three rows are single runs of 2 to 3 s from different series; the last two are three alternating runs each.

| | No placement | Pinned only | Polling for 200 µs | Pinned and `SCHED_IDLE` (kept) | Caller pinned too, by `taskset` |
|---|---|---|---|---|---|
| 1 mount, monitor period 1 ms | | 830 | | 1,800 | |
| 1 mount, monitor period 10 ms or more | 1,130 | | 1,660 to 1,890 | 2,590 to 2,840 | 4,280 |
| 24 mounts | | | 17,300 to 18,400 | | |
| 24 mounts, monitor period 3 ms | 18,700 to 20,100 | | | 20,100 to 22,800 | 70,900 to 74,000 |
| `tar -x` of 792 entries, seconds | 0.32 to 0.37 | | | 0.23 to 0.25 | |

So placement gains 1.5x to 2.5x for one busy caller on a machine, but only 10% for 24, where the model promised almost 3x. With 24 callers,
the caller had left the core at 70 to 95% of the checks.

- Checking at every request, or after each slow one, made it worse: 6,000 to 9,000 files/s against 14,000.
- Wrong guess: scheduler autogroups, which cancel the low weight of `SCHED_IDLE`. The model works with them, and an autogroup niceness of 19 did
  not stop the moves.
- Wrong guess: that the state is stable once reached. Callers that were pinned and then released dispersed again.
- With one mount, about 4 in 10 wake-ups of the monitor moved the caller. Hence its period of 3 ms.
- Not proven: this kernel has a vendor setting, `sched_vcpu_pack=15`, and a slow caller's utilization is near 15%. It may move light tasks to
  running cores. A mainline kernel should be measured.

Pinning the caller from the daemon would give the last column. It was rejected because a process that forks meanwhile passes that affinity on.
A user who pins processes gets it: the FUSE thread follows by itself.

## Fewer checks

With pinned callers on 24 mounts, a monitor period of 15 ms and a core check every 8 ms raised `private` from 60,800 and 61,800 files/s to 66,200 (one
run). Both periods now grow with the time for which nothing has changed, up to 12 ms.

A trace of `sched_migrate_task` with unpinned callers showed 30,000 migrations a second. 98% happened in the wake-up by a reply, so the load balancer, which
was the next guess, is not the cause.

## What remains

In a profile of one pinned pair on Linux 7.3, context switches took 49% of the samples, the rest of the kernel 28%, and the daemon's own code 19%,
spread over allocation (2.4%) and B-tree map searches (2.5%). The client's cached path was therefore left as it is: the number of requests decides.
