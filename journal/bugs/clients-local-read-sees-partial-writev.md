# A direct read on the writer's node sees part of a `writev`

Found by a tester (a model) with `clients/local-read-sees-partial-writev`, which is also the test.

**Cause.** [The wait for a `writev`](programs-vectored-append-tears-lines.md) delays only a release, and a direct read takes no kernel lock.

**Fix.** The mount tracks each series of adjacent WRITE requests from one thread (`file_cache/split_writes.rs`). A direct read that overlapped such a series waits for the end of the call, by the same barrier,
and is repeated. New calls that may be split wait meanwhile, so a busy writer cannot starve it. As for a release, the wait ends after an eighth of a lease.

Rejected: that barrier for every direct read after a write of 256 bytes. Each read of a database would then need a thread.

**Cost.** The first direct read of the bytes that another thread has just written needs a thread and at least 1 ms.
