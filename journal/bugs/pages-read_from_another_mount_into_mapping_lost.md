# A direct read from another mount into a shared mapping was lost

Script and test: `pages/read_from_another_mount_into_mapping_lost`. Found while fixing [pages/read_into_mapping_lost](pages-read_into_mapping_lost.md), which has the mechanism.

**Cause.** A mount examined a read's buffer only while one of its own files was mapped.

**Fix.** It now goes by the mappings of the caller (`files/shared_mappings.rs`). It keeps those until the caller's process has another page fault or changes its size, since no page of
a new mapping can be pinned without a fault. An `mremap` that only moves a populated mapping is missed until the next fault.

**Cost.** Each direct READ reads `/proc/TID/stat`, and after a fault also `maps`, on a pooled thread.

[Other reads](pages-io_uring_read_into_mapping_lost.md) are still open.
