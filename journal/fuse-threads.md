# How many threads read requests

At 5523b82, 16 callers got 5,200 `private` files/s from one mount. Four threads all slept in `read`, so the kernel woke one for each request, in turn,
with cold caches. A daemon that does nothing answers 281,000 requests a second with 4 busy threads, and 60,000 with 16 mostly idle ones.

`fuser` owns the loop, and only calls a handler. So a thread waits, polls or parks at the end of its handler. That holds `fuser`'s lock against DESTROY,
which is one reason for the monitor that resumes all threads after 50 ms without a request.

| Option | Outcome |
|---|---|
| `O_NONBLOCK` on the device | Not built. `fuser` then spins on `EAGAIN` without limit |
| Every idle thread polls | Not built. All see one request, and the losers sleep in `read`, where the next request wakes them |
| Our own protocol loop | Not built. It would replace a library to save one `poll` for each request |
| **One reader at a time; the others wait briefly and park** | Below |

## Measurements

`scripts/benchmark-one-mount`, 3 s for each figure, on a quiet 32-core EPYC virtual machine with Linux 6.18; three alternating runs. The new
figures include the client's parallel operations and the sharded tables, whose gains were not measured apart.

| Files/s (the mount's CPU µs per file) | 1 caller | 4 | 16 | 64 |
|---|---|---|---|---|
| 5523b82 | 1,460 to 1,860 (340) | | 5,030 to 5,710 (510) | |
| **New** | 1,930 to 2,120 (450) | 5,680 to 6,120 (470) | 14,900 to 16,100 (500) | 14,200 to 15,600 (520) |
| Without polling | | 3,750 to 3,870 (510) | 14,400 to 15,200 (530) | |
| Without placement | 1,650 to 2,050 (590) | | | |
| At most 4 threads | | | 11,200 to 12,600 (340) | |

Polling gains 1.5x for a few callers at no cost in CPU time per file, since a sleep and a wake-up cost as much as the wait. With 16 callers all eight
threads are busy. On a loaded machine, a third of their profile was the wake-up of callers and their own context switches.

## Polling and light load

A mount that gets 100 files a second sees bursts of about 12 requests. A score that rises by 1 for each short wait and is halved by each long one
peaks at twice the burst length, so with a threshold of 64 such a mount never polls.

That did not bring a lightly loaded mount down to 1 ms per file. Each of its 13 or 14 requests wakes two idle cores and runs with cold caches.
On separate machines that were 26% busy, at 67 `churn` files/s per mount, 08b0916 took 1.9 to 2.3 ms: 1.2 in the FUSE threads and 0.9 in the runtime's.
`--runtime-threads 1` lowered the runtime's wake-ups from 5.0 to 2.9 per file, and its CPU time by 7% (one run of a debug build on a loaded machine).
It is not the default, since it [slows a sequential write](fuse-thread-placement.md).

## 24 mounts on one machine

No gain was shown. `private`, files/s in three runs of 4 s; the virtual machine waited for its host's cores in several of them.

| 5523b82 | New | Without placement | Without placement or polling |
|---|---|---|---|
| 15,700, 23,800, 22,200 | 29,300, 13,300, 24,900 | 33,700, 19,700, 21,000 | 23,400, 19,700, 23,200 |

24 callers and 24 polling threads need 48 cores. Not measured: a follower that keeps `SCHED_IDLE` when it is unpinned, and polls. No core would then halt,
and any caller could preempt it.

## With cached directories

The same kind of machine; `private` for 2 s with each number of callers, at 15.7 requests for each file. Files/s in three runs, and the median CPU time of the FUSE threads in µs per file.

| | 4 callers | 16 | 64 |
|---|---|---|---|
| 0a3338e, at 52 requests | 1,590 to 1,780 (1,710) | 4,260 to 4,480 (1,750) | 4,020 to 4,620 (1,860) |
| **This policy, 8 threads** | 4,480 to 4,850 (610) | 12,280 to 12,530 (630) | 11,400 to 12,920 (640) |
| A steadier set: waits of up to 2 ms, one resumption in 1 ms; 8 threads | 4,420 to 5,130 (650) | 11,160 to 12,520 (680) | 11,130 to 12,430 (690) |
| That, 16 threads | 3,480 to 4,500 (700) | 10,440 to 11,690 (830) | 10,110 to 10,480 (890) |
| That, 32 threads | 1,930 to 3,560 (850) | 6,230 to 7,360 (970) | 6,390 to 7,370 (960) |

Another machine, one or two runs, with TTLs that nothing invalidated:

| | 4 callers | 16 | 64 |
|---|---|---|---|
| This policy, 8 threads | 4,760, 4,940 | 14,590, 15,280 | 12,800, 14,010 |
| This policy, 16 threads | 4,670, 4,680 | 7,060, 8,420 | 5,740, 6,300 |
| That, under `SCHED_IDLE` | 3,870 | 8,450 | 7,950 |
| 16 threads that all sleep in `read` | 2,870, 3,100 | 4,920, 6,890 | 24,050, 24,190 |

More threads are slower, so the limit stays at 8. Wrong guess: that they only parked and resumed too often. What stands in the way:

- The reader role is serial. The rate stops at 190,000 to 240,000 requests a second for 16 callers and for 64, and with 16 threads a third of the profile is the wait for that role.
- Without the role, 64 callers reach 380,000. But 16 callers let the queue run empty, and each request then costs 110 µs of CPU time or more. Inferred: the kernel wakes a sleeping reader under the lock of its queue.
- The rate falls with each resumption. Inferred: the scheduler wakes that thread on the reader's core, where it spins for a role whose holder it has preempted.
- Waking the caller is 21% of the profile. No function of logmerge that does a request's work exceeds 1%.

Not tried: `O_NONBLOCK` during a backlog, so that a thread which loses the race for a request does not sleep.

On 24 mounts, [placement](fuse-thread-placement.md) still gains nothing unless the callers are pinned: 19,700 and 20,500 files/s with it, 22,700 and 24,700 without, and 54,000 and 55,900 with it and pinned callers.
A third run had 123 s of steal time.

At 67 `churn` files/s on each of 8 mounts, a file took 19.5 requests and 1.3 to 1.8 ms of CPU time, of which 0.6 to 0.7 were in the runtime's threads. With 53 requests it took 2.2 ms. The costs are wake-ups and cold caches.
Polling in short bursts, `SCHED_IDLE`, one FUSE thread and one runtime thread each saved under 2%.
