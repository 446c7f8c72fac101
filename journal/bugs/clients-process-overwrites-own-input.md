# After a fence, a process overwrote the input of its own lost copy

Scripts and tests: `clients/process-overwrites-own-input` and `clients/process-writes-over-own-input`. Found while fixing [clients/other-session-removes-input](clients-other-session-removes-input.md).

**Cause.** The overwrite guard exempted the process that had lost the change, since it could not tell an input from that process's other files.

**Fix.** The mount [records the inputs](clients-other-session-expires-removal-guard.md). The process's first truncation, hole punch or `write` over the data of each fails, until its `fsync` has reported the loss. The descriptor stays usable.

**Cost.** That call also fails if the output did not depend on the file. The workload of the history checker makes such writes, so the checker accepts one such error for each file and fence.

**Open:** `clients/process-stores-over-own-input`, an expected failure, in which the process stores through a mapping. Linux's `fuse_page_mkwrite` sends no request, so the mount can refuse only the writeback, which
[has the stores of every process](clients-idle-lost-lock-fails-other-mappings.md). That would break the promise that stores after a fence are kept.
