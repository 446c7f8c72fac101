# A crash left a part of a `writev` committed

Script and test: `clients/crash-commits-partial-writev`, from a lead of a tester (a model). At 465e3c4, 10 of 12 files were torn.

**Cause.** The kernel sends a WRITE for each 256 segments, and each was an operation of its own. Any commit could come between two, and on a mount that is not `fuseblk` one always did.

**Fix.** At the first request, the mount copies all buffers of the call with `process_vm_readv` and applies them as one operation (`files/vectored_writes.rs`). It only acknowledges the later requests.
`clients/split-writev-matches-tmpfs` checks the calls that the kernel cuts short.

| Rejected | Why |
|---|---|
| Keep the parts until the last one | The last can fail, and the call then reports the earlier ones as written |
| Raise `fs.fuse.max_pages_limit` | It is a setting of the whole host, for root, from Linux 6.13 |

**Cost.** Each direct write of 256 bytes to under 1 MiB reads `/proc/TID/syscall`. At a load average of 90, the median 4 KiB write took 24 to 29 µs instead of 14 to 16,
and a `writev` of 1,000 buffers 2.6 to 3.2 ms instead of 0.4.

**Still open:** `clients/crash-commits-partial-aio-write`, an expected failure. The parts of a vectored write through AIO or `io_uring`, or by a process that the mount may not trace, are applied one by one.
`fuse_send_write` puts nothing in a request that shows another to follow. A crash or fence can then keep only the first parts. A release also stops waiting for the next part after an eighth of a lease.
