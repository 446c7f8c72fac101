# `sendfile` missed a running change that `pread` had returned

Script: `history/sendfile-misses-running-change`, by a tester (a model), which is also the test.

**Cause.** A direct read returned the library's data at once, while `sendfile` used the kernel's size, which changed only after the reply to the write or truncation.

**Fix.** A direct read that overlaps a change of the size waits until the kernel has that size, as `stat` does (`CacheHandle::wait_for_running_resize`). A write now
[raises it before its commit](pages-write_reads_as_zeros_after_truncation.md), so the read does not wait for that.

**Cost.** Such a read can take a few milliseconds.
