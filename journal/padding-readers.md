# Finding the readers of a padded page without scanning the host

## Problem

A thread that has found a file's zero-padded last page then reads `i_size`. The size may rise only when [no thread is in between](kernel-file-size.md#races-in-the-kernel). At 0a3338e each release looked for such threads in `/proc` twice:

1. For each file, among the descendants of its openers, or among all threads if an opener had exited. Each search had its own thread, which went on after its timeout.
2. [Among all threads](bugs/pages-passed-descriptor-sends-zeros.md), if the padded page had been cached. A timeout let the next scan start beside the running one.

A tester (a model) showed the results. A `chmod` of 4,000 files that a one-core mount had open, beside 5,000 idle threads, fenced that mount in 3 of 6 runs and stalled it in the others. A remote `tail -f` beside 10,000 threads made each append take 270 ms.

## Options

The first search was redundant. `read` and `lseek` send a request, so it found only the callers that a list of 64 had forgotten. That list now also keeps every caller of the last eighth of a lease, and the search is gone.
The second is for `splice`, which sends no request. Of these options, only the last was built:

| Option | Why not |
|---|---|
| Cache the scan, or skip processes whose CPU clock has not advanced | It still grows with the processes, and with the threads of any busy one |
| A BPF task iterator | Perhaps 100 times faster, but linear too, and it needs BTF and a fallback |
| `MEMBARRIER_CMD_GLOBAL`, or a thread that visits each core | A reader that was woken from the page's lock is runnable, on no core and in no RCU section |
| `synchronize_rcu_tasks` | It is the right grace period, but only tracing interfaces reach it |
| `FAN_ACCESS_PERM` | A second round trip for every read |
| Never keep the partial page | Every read of a small file would send a READ |
| **Evict the page with `POSIX_FADV_DONTNEED`** | Kept |

The reader has a reference to the page, and `mapping_evict_folio` removes only a page without one. This had been rejected twice, because the kernel may have dropped the page by force before, references and all. But that can be excluded:

- `mincore` shows the page before the eviction and not after it, and only one READ has padded a page since the last grace period. So it is the only copy.
- No forced drop can fall between the two `mincore` calls: the file has had no direct or writable handle, no restoration is running, and the size is known.

If any of that fails, the mount scans as before. There is now one scan at a time, waits hold a pool thread for at most 10 ms, and at most 64 files are released at once.

## Measurements

Through mounts, dev profile, on a shared 32-core host at load averages of 25 to 90. Each time is from one run.

| Case | 0a3338e | Now |
|---|---|---|
| Median of 10 appends with a remote `tail -f`, beside 10,000 idle threads | 262 ms | 16 ms, and 15 without those threads |
| `chmod` of 4,000 open files, beside 5,000 idle threads | A fence or a stall, in the tester's runs | 8.7 s, 138 threads, and no unrelated write over 0.1 s |
| The mount's threads while 800 mapped files are released at once | 800 | At most 283 |
| Rereading 20,000 open files after a fence | 48 s | 46 s |

## What remains

- A scan still takes about 25 µs for each thread of the host. It follows a last page that is mapped or in a pipe, an outage, and a change on the reader's own node while a descriptor uses the page cache.
- **Rereading many open files after a pause is no faster.** The guess that the scans caused it was wrong. A trace shows 2.3 ms for each file, spent on the lock request and on the restoring thread and its requests, whatever the host's processes.
- One forced drop is not excluded: that of a thread which applies a new mtime from before the file was opened, and runs exactly between the two `mincore` calls. To matter, a second thread that has sent no request must be preempted in `splice` at that time.
