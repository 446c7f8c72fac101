# The CPU time of a FUSE request

## Problem

On 600 saturated mounts, a `churn` file took 1,096 µs in the FUSE threads for 22.8 requests, 463 µs in the runtime's threads and 469 µs in the caller. The target is 0.6 of the mount's sum.
On one host, `private` ran at half the rate on each of eight mounts that it had on one.

## Method

16 mounts with 8 callers each share four cores of a 32-core EPYC virtual machine with Linux 6.18, at about 100 `churn` files/s each (`--time-scale 0.03`). The servers run on other cores.
That gives 1,104 to 1,300, 470 to 570 and 360 to 485 µs for 21 to 23.5 requests, so it reproduces the full size. The machine was shared, and whole runs differed by up to 1.7x.
So the variants of one comparison are groups of mounts **in the same run**, and the figure is CPU time for each request. Equal groups differed by up to 5%, and once, at saturation, by 37%.

## Where the time goes: 1547cb90

| Share of the FUSE threads' samples, without LTO | % |
|---|---|
| The client's operations: the lock cache 4, the item caches 4, applying writes 3, and nothing else over 2 | 29 |
| Reading the caller's kernel stack: 7 to unwind it and resolve symbols, 5 to open and close the file | 16 |
| Writing the reply, most of it the interrupt that wakes the caller's core | 12 |
| Reading the request, with the sleep | 6 |
| Sending lock requests over TLS | 3 |
| The timer of each attribute TTL; the `poll` after each request | 1 each |
| The adapter's tables and the dispatch, in over 100 functions | The rest |

A request takes 0.9 to 1.1 context switches, and no hand-over between the mount's threads unless it waits for another node, as 0.9 for each file do.
**It costs 50 µs here, and 15 µs if one caller and the thread share a core**, with the same code. No function of ours has over 3%. We infer that the difference is wake-ups and cache misses; the machine has no hardware counters.

`kallsyms_lookup_buildid` comes from `/proc/TID/stack`. A GETATTR of a directory whose time is not locked reads it, to tell `stat` from a permission check.

### The requests of a file

| Requests | Count | Why they stay |
|---|---|---|
| CREATE, WRITE, RENAME, UNLINK | 4 | The work |
| LOOKUP of the file's names | 4.5 | [Files have no entry TTL](name-cache.md) |
| FLUSH | 1.1 | The only notice that a `close` releases `fcntl` locks, and `FOPEN_NOFLUSH` is fixed at the open |
| RELEASE, FORGET | 2.2 | Nobody waits for them, and no flag omits them |
| GETATTR of the new file | 1 | `may_open` checks it. A TTL in the CREATE reply could start after a fence, since no invalidation reaches an inode that the kernel lacks |
| GETATTR of the parent after a change | 2 to 3 | `fuse_dir_changed` invalidates the mode together with the times |
| GETATTR and LOOKUP of other directories | 6 to 7 | Expired TTLs, first visits, and directories that other nodes change |

We found no removal that is always right. There are 1.3 notifications for each file, nearly all of which end an attribute record.

## Options

| Option | Result |
|---|---|
| **Keep `/proc/TID/stack` open for 61 threads, and read it with one `pread`** | One system call instead of four |
| **Keep each thread's TTL timer armed** | One system call for each lease renewal instead of four for each TTL. It had been rejected because it signals idle threads, but each gets one signal and no more |
| **No `poll` outside a burst** | One system call less. A second thread now resumes after 72 queued requests instead of 8 |
| Those three, and a `Key::cmp` that is inlined without LTO | 77.9 to 68.5, 77.4 to 71.9 and 90.5 to 85.5 µs for each request, in three runs without LTO. The runtime's threads fell by 2 to 9% too, so a release build gains less. They were not measured apart |
| `/proc/TID/syscall` instead of the stack | Not built. overlayfs reads a lower directory's times within `openat` and `renameat`, and a preempted caller shows only `running` |
| Huge pages for the 44 MB of code (confirmed in `smaps`); mimalloc's options for them | 59.3 and 60.1 µs, against 59.0. The guess that TLB misses dominate was not confirmed |
| One FUSE thread instead of four | 50.8 against 51.7 µs |
| `SCHED_BATCH`; `SCHED_FIFO`, for one thread | 50.0 and 52.7, against 51.3 µs. The first such runs were void, because the placement monitor had reset the policy |
| No thread placement | 52.0 against 52.3 µs |
| Polling from a burst score of 8 instead of 64 | 70.7 against 68.6 µs, and 89.5 against 77.7 at half the load |
| The thread and its callers pinned to one core | **39.3 against 51.3 µs, and 12.9 against 18.3 for the caller.** At saturation, 8% less. A mount [must not pin its callers](fuse-thread-placement.md) |

## Why the rate of a mount falls with the number of mounts

A pinned follower gives one caller 3,200 `private` files/s if that is pinned too, and 1,240 otherwise. A scheduler trace shows why the caller leaves.
In each of 12 moves that we read, **another core was just waking from its halt**, for any thread of the machine, and the reply woke the caller there. That is presumably this kernel's `sched_vcpu_pack`.
On ten cores with a small cluster, it happened every 2.4 ms. The follower could move once in 16 ms, so it was mostly unpinned. A second mount's caller wakes a core for each request, so with several mounts no arrangement lasts.
At 0a3338e a file took 52 requests, and the rate was low for any number of mounts; we did not trace that build.

| Option | One mount; six mounts on ten cores, files/s without LTO |
|---|---|
| 1547cb90 | 1,140; 6,790 |
| Check the core every 150 µs, and move while the caller stays for 600 µs on average | 1,640; **4,300**. The time that a follower waits for a core counted as a long stay |
| **The same checks, but pin only while windows of 256 requests are 15% faster than without** | 1,280 against 985; 5,060 against 4,580, at a busier time |
| A pinned follower at `SCHED_FIFO` or nice -20, so that the caller is preempted or stays queued and needs no wake-up | The caller moved as before. This kernel does not preempt in system calls, and the two are in different autogroups |

On a quiet 32-core machine with 24 mounts, release builds, one caller on each used mount; three alternating runs of 2 or 3 s. Files/s, and the median of the mounts' CPU µs for each file.
The variants also had a rule that a wait for another node does not end polling, which gained nothing and was dropped.

| | `private`, 1 mount | 8 mounts | 24 mounts | `churn`, 24 mounts |
|---|---|---|---|---|
| 1547cb90 | 1,500 to 1,580 (655) | 5,430 to 5,700 (1,410) | 13,000 to 17,700 (1,300) | 4,280 to 4,580 (2,510) |
| With the changes above | 1,660 to 1,800 (496) | 5,820 to 6,180 (1,270) | 14,800 to 17,400 (1,240) | 4,210 to 4,620 (2,470) |
| That, without placement | 1,550 to 1,650 (659) | 6,200 to 6,640 (1,270) | 14,400 to 17,200 (1,350) | 3,230 to 4,540 (2,490) |
| Without placement or polling | 760 to 850 (717) | 3,720 to 4,080 (1,060) | 12,100 to 13,600 (992) | 4,160 to 4,650 (2,220) |
| Without placement, polling for 600 µs from a score of 8 | 1,550 to 1,580 (686) | 6,350 to 6,620 (1,260) | 16,300 to 17,400 (1,430) | 4,890 to 5,040 (3,000) |
| Without placement, all FUSE threads at `SCHED_IDLE` | 1,480 to 1,650 (639) | 6,030 to 6,410 (1,290) | 12,900 to 21,800 (998) | **4,850 to 4,970 (2,110)** |

The last row needs a guard against starvation, which a follower has. So **a follower now keeps `SCHED_IDLE` while it is unpinned**. That was measured only on six mounts of the shared machine, in two runs each:
`churn` rose from 1,040 and 1,190 files/s to 1,260 and 1,280, and the FUSE threads' time fell from 1,740 and 1,710 µs to 1,400 and 1,340. Polling throughout such a burst gained nothing more.

With four busy loops on the four cores of one mount and its caller, six alternating runs gave 220 to 1,630 `private` files/s before and 200 to 1,140 after. The longest `create` took 21 and 35 ms.
That noise would hide a loss of less than 2x.

## What stands in the way

**The target is missed**: these changes take 6 to 12% from the FUSE threads at saturation, and nothing from the caller.

| Obstacle | Measurement |
|---|---|
| `/dev/fuse` wakes the thread and the caller on any core | Pinning both saves 24% and 30% at 100 files/s, and 64% for one busy caller. FUSE over io_uring has a queue for each core, but needs a module parameter that is off by default |
| The kernel needs about 21 requests for six that do work | The table above. Each costs about 70 µs with its caller, or 3% of a file |
| A permission check and `stat` send the same request | The stack still takes about 8% |
| The rest is spread thinly | The largest function has 2.7%, and the largest table under 3% |
