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

## Why 24 callers keep moving

The first model was too optimistic: its caller returns to user space after waking the server, is preempted there, and so often never sleeps. A second model
sends real FUSE requests, and counts moves. Three runs of 0.8 s with 24 pairs:

| Server | µs per request | Moves of a caller away from its server |
|---|---|---|
| Default scheduling | 63 to 72 | |
| Follower, no other threads | 27 to 28 | 320 to 780 |
| Follower, and a thread that wakes 20 times a second | 29 to 43 | 3,500 to 16,700 |
| The same, and a monitor every 3 ms | 35 to 44 | 8,700 to 18,600 |
| The same, with pinned callers | 20 to 21 | 0 |

With one pair on 32 idle cores, 6 to 8 in 10 wake-ups of the monitor moved the caller. So this scheduler prefers a core that runs a `SCHED_IDLE` thread
to a halted one, and any thread that wakes displaces a caller. At least a third of the displaced callers landed on another pair's core, where the
process repeats. `sched_vcpu_pack` is 9 on another kernel of the same vendor, so it may be a set of flags and not the percentage guessed above.

The real daemon on 24 mounts, in single runs of 4 s. The last four rows are from another machine.

| Variant | `private` files/s | `scan` operations/s |
|---|---|---|
| a3120ed | 17,300 | 16,000 |
| A follower that makes progress postpones the monitor's timer, and the sweep of expired items runs less often (909b224, kept). `scan` also has the changes of [cold-reads.md](cold-reads.md) | 16,000 | 17,200 |
| That, and `sched_yield` before each request | 14,800 | |
| That, and a core check every 250 µs | 12,800 | |
| That, and one runtime thread | 31,000 | |
| That, with all three | 12,000 | 11,600 |
| That, but the follower is never pinned; the other FUSE threads still park | 24,600 | 22,400 |
| **The follower is unpinned while it would move more than once in 16 ms (1a8c2c6, kept)** | 23,800 | 20,700 |
| The same with 64 ms | 24,900 | |
| 16 ms, and one runtime thread | 24,600 | 22,200 |
| 64 ms, and one runtime thread | 24,100 | |

So with 24 callers, following cost more than it gained, and the limit on moves recovers that loss and no more. The 31,000 suggests that a stable
arrangement exists, but no other run reached it. One runtime thread was rejected because a sequential write fell from 546 to 411 MB/s.

Tried only in the models:

- Narrowing the caller's affinity for the duration of each reply keeps 99% of the requests on one core. It was rejected: it races with `taskset`, and the restored
  mask would keep the caller and its children from using cores that its cpuset gains later.
- A `SCHED_IDLE` server that stays on a core of its own takes 43 to 76 µs where default scheduling takes 78 to 89, because the caller often returns to it. Mounts
  cannot agree on distinct cores.

## `SCHED_IDLE` only during the reply

The guess was that a core attracts other threads because it counts as idle for the whole of each request. So the follower took that policy just before each reply, and left it afterward.
`private --time-scale 0.01 --warmup 2 --duration 3`, without LTO, two runs each:

| Files/s | Unchanged | During the reply | The same, with `SCHED_BATCH` in between | That, with a move each 1 ms | Each 0.1 ms |
|---|---|---|---|---|---|
| 24 mounts | 21,600, 22,000 | 23,500, 23,600 | 23,800, 24,200 | 22,700, 21,800 | 11,400, 13,800 |
| 1 mount | 1,550, 1,520 | | 1,410, 1,320 | | |

It was not kept: it gains 10% for 24 mounts and loses as much for one, which is what a node has. In a trace of 24 mounts, one reply in four still moved its caller, and callers often shared a core.
