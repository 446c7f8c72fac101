# `fallocate` by root cleared setuid if the file had capabilities

A tester (a model) found this regression of [an earlier fix](names-setid-bits-kept.md). The test is `names/root-fallocate-clears-setuid`.

**Cause.** Every empty SETATTR cleared the set-id bits, but the kernel also sends one to remove only file capabilities.

**Fix.** It keeps them if the caller has `CAP_FSETID` and its system call is not `chown`. The requests are identical, so the call's number comes from `/proc`.

**Limits,** from reading. If the mount may not read the number, the bits are cleared. A 32-bit program has other numbers, so its `chown(-1, -1)` is treated as a write.

**Cost.** A few reads of `/proc` for each empty SETATTR.
