# A write shortly below 2^63 was stored at the end of the file

A tester (a model) showed it with `mounts/write-near-maximum-size-is-misplaced`, which is also its test.

**Cause.** An append at the [unbounded size](../kernel-file-size.md) leaves the file position there, so each write at a position in that range counted as an append.

**Fix.** That rule applies only to a descriptor that has had such an append.

**What remains.** `io_uring` shows no flags, so its write in that range is still taken for an append (`mounts/io-uring-write-near-maximum-size-is-misplaced`). Examined on paper:

| Option | Why it fails |
|---|---|
| `EINTR`, as at other ambiguous offsets | The retry of a true append is recognized only by this range |
| Comparing the offset with the kernel's size | A restoration can change that size after the append has read it |
| Taking it for an append only if the size has been unbounded since the open | A file that another node uses keeps the bug. The watchdog also raises sizes while the mount is stopped, and a missed raise would misplace ordinary appends |
| A maximum size below the range | The kernel does not know that limit, so the write would still arrive as an append does |

**Cost.** None.
