# A read of the last page fails once after the mount was paused

Script: `pages/last-page-read-fails-after-pause`. It was a known defect, which a tester (a model) reproduced. It is still open.

**Cause.** A thread that has lowered the kernel's size waits for the last page, and then zeros it past that size. If the mount loses the lock before it answers the page's READ, and the file grows, that thread would zero data.
So the mount fails the READ. If the reader's one retry locks the page before that thread does, it fails too, with `EIO`.

The `ETIMEDOUT` of the same report came from a wait cycle with a write, which is [fixed](pages-sigbus_after_server_outage.md).

| Option, from the kernel's source | Why not |
|---|---|
| Answer the READ | `truncate_inode_partial_folio` zeros the page and unlocks it, and only a later `invalidate_inode_pages2` drops it. The reader can copy the zeros in between |
| Fail it so that the kernel retries | `filemap_update_page` retries only after `AOP_TRUNCATED_PAGE`, which is positive, and `fuse_dev_do_write` accepts no positive error |
| Give the kernel the old size until the thread has left | Calls that start meanwhile get a false end of file |
| Lower the size by a short READ, which zeros nothing | The kernel ignores it after any invalidation since the request, and the mount learns that only after the padding is readable |
| Send no size while a READ of its page is pending | That READ is what needs the size |

| Failed attempt, at load averages of 115 to 220 | Errors | Outcome |
|---|---|---|
| None | 29 in 80 pauses | |
| Answer the READ once the thread's kernel stack shows `invalidate_inode_pages2`, which follows the zeroing | 11 in 40 | The thread usually waits before the zeroing, in `__filemap_get_folio` |
| That, and `SCHED_FIFO` for restoring threads | 15 in 120 | It only narrows the race. Up to 64 such threads can drop large files' pages, and could starve the lease's renewal |
| Direct I/O for every read-only descriptor (load not recorded) | 2 in 15 | `sendfile` used the page cache regardless |

`pages/growing_files_after_pauses` runs the same workload, and checks that no reader gets zeros or stays blocked.

**Without a pause.** The script's control failed too, at its lease of 1 s and a load average of 300: a release gave up on a restoring thread after an eighth of the lease. It now waits up to a whole lease for a thread
that has been given a size (`pages/release-abandons-restoring-thread`, which fails without that wait). The caller of a SETATTR still has only that eighth, and the control still failed in 1 of 2 runs at a load average of 130. One run at the default lease passed.

A tester (a model) also saw it as a `pread` that ends before the last page, and in three readers of one file over 2 s. With whole pages, no read failed in 30 faults.

**It failed CI.** `posix::lease_expiry::reply_that_a_stop_has_delayed_restores_no_old_page_or_size` was known to meet this bug in 2 of 16 runs at a load average above 100. That was left as it was, and the test then failed a CI run, whose output
did not keep the message. At load averages of 300 to 470 it failed 10 of 144 runs: 7 from this bug, and 3 from [another](pages-read-times-out-behind-setattr.md).

A trace shows why a restoration is running when the test stops the mount, 300 ms after its last check. After a fence, the release of the lost lock has to answer the READ requests that block it, so the size is restored and the checks pass.
On a busy host the release ends about 270 ms later and makes the size unbounded again. The second restoration then meets the next stop.

| Further option, not built | Why not |
|---|---|
| Answer no READ until that release has ended | The release waits for the pages that those requests have locked |
| Lower the size to a page boundary, which zeros nothing, and then raise it | A stop in between leaves a false end of file |
| Let the watchdog resume a stopped mount that has a restoring thread | It helps only for `SIGSTOP`, and only if the mount then answers within a quarter of a lease |

**A rejected change of the test.** It repeated a short `sendfile` once for each refusal in the mount's log, and passed 60 of 60 runs, 5 of which met this bug. A second reader (a model) showed that it then missed a build with ten false refusals for each page,
and that a tolerance in a passing test is no expected failure.

**The tests now.** The original keeps its workload and its assertions, and is marked as an expected failure with `#[ignore]`. `reply_that_a_stop_has_delayed_restores_no_old_page_or_size_of_whole_pages` runs the same steps on sizes that are multiples of a page,
which this bug cannot affect, and accepts no error. Another reader (a model) noted that this one checks no partial page, so the tolerant form runs beside it. Together they are less strict than the original: only the expected failures show a refusal of a last page. The first reader also found that the original rarely detects a watchdog that cancels no reply.
