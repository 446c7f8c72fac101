# In a store outage, SIGKILL does not end a write that overlaps an unanswered page read

Open, with no attempt. A tester (a model) found it with `pages/writer-is-unkillable-behind-page-read`. The writer exits when the outage ends.

**Cause.** `fuse_direct_io` calls `invalidate_inode_pages2_range`, which waits uninterruptibly for the range's locked pages. A readahead keeps them locked, and gets no INTERRUPT when its thread dies.
`OpenFiles::fill_pages` fails a readahead only past 128 pending reads or at the expiry of the lease, which a store outage does not cause.
