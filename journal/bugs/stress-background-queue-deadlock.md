# Prefetches kept the kernel from sending a writeback

Script: `stress/background-queue-deadlock`, by a tester (a model). The mount was fenced and stayed blocked.

**Cause.** A release held back the file's READs. Those of `POSIX_FADV_WILLNEED` took all 4,096 background slots, so the kernel queued the writeback that the release waited for.

**Fix.** With 128 unanswered READs of pages, each further one fails the previous READ of its own thread (`file_cache/pending_reads.rs`). That thread was not waiting for it, so it is a
readahead, whose failure reaches no caller.

| Option | Outcome |
|---|---|
| Fail any READ over the limit | Rejected: a prefetch of one page looks like a page fault, which would raise `SIGBUS` |
| Turn off `FUSE_ASYNC_READ` | Rejected on paper. It frees every slot, but a long readahead then locks pages whose READ is not sent yet, and a reader whose READ must fail locks the page again before any other thread can |

Each thread can still occupy one slot, so about 4,000 threads that all prefetch during one release would exhaust them. That was not tried.

**Test.** The script, and `reads_over_the_limit_are_cancelled_except_for_the_last_of_each_thread`.

**Cost.** Prefetches beyond the limit are lost, and their pages are read one at a time.
