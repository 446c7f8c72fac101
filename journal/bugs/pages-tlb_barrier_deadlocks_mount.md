# The TLB barrier deadlocked the mount process

Script: `pages/tlb_barrier_deadlocks_mount`, by a tester (a model), which is also the test. With stores through a mapping beside `pwrite`, the mount froze and its watchdog killed it.

**Cause.** The barrier mapped and unmapped the file in the mount process. `munmap` writes the file's modified pages back while it holds `mmap_lock`, which the threads that
answer those writebacks need for any page fault.

**Fix.** A child process, `logmerge mount-tlb-barrier`, creates the mapping (`file_cache/tlb_barrier.rs`). If the mount may not read the file, the barrier used to be skipped (K8). A grace period
for every runnable thread of the host now replaces it; no test covers that.

| Option | Outcome |
|---|---|
| A private mapping of a direct I/O handle, which has no `fuse_vma_close` | Rejected from the source: its `mmap` drops every page under the same lock |
| One `exec` for each barrier | Rejected: 7 ms of CPU time each, on a loaded host |
| **Reuse the child, which exits after 1 s without work** | Kept. A barrier can block, so concurrent ones have a child each |

**Cost.** An `exec` for the first barrier after a pause, and two more context switches for each.
