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
