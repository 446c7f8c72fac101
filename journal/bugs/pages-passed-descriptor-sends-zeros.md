# `sendfile` through a passed descriptor returned zeros past the old end

Script: `pages/passed-descriptor-sends-zeros`, which is also the test. It was the open half of [K2](pages-passed-descriptor-reads-zeros.md), known from the kernel's source.
Its interrupt of 5 ms never showed the bug on Linux 7.3. With two `epoll` instances on its timers, which lengthen the interrupt, it failed in the 13th attempt.

**Cause.** `filemap_splice_read` finds the padded last page and then reads `i_size`, without a request. The grace period before a raise covered only the processes that had sent a request, and their descendants.

**Fix.** If the kernel has had a padded page, the mount reads the state of every thread of the host after it has dropped that page (`file_cache/padding_readers.rs`). A thread that is runnable,
makes no progress for 10 ms and may have a descriptor of the file joins the grace period. Files that are released together share a scan. The script then passed 471 attempts.

| Cheaper option | Why not |
|---|---|
| Read `wchan` or `stat` instead of `status`, in half the time | They wait for a thread that is in `execve`, which may be closing a file of a hung mount |
| Find the processes that have the file, and remember them | A descriptor can arrive at any time. Listing all descriptors took 70 ms on a host whose threads took 230 |
| Evict the page with `POSIX_FADV_DONTNEED`, which fails while it has a reader | A direct write and a restoration drop the page first, whoever refers to it |

A later change [evicts the page first](../padding-readers.md), and scans only if that proves nothing.

The grace period still ends after an eighth of the lease, and the scan sees only the mount's PID namespace.

**Cost.** A resize that follows a cached read or a page fault of the partial last page, while the file stays open, takes about 30 µs more for each thread of the host. Direct reads cause no scan.
The tests of `posix/sizes.rs` do that in every round, so each now runs in its own PID namespace.
