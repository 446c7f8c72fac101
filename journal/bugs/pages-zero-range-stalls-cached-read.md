# `FALLOC_FL_ZERO_RANGE` and a cached read waited three leases

Script: `pages/zero-range-stalls-cached-read`. It was a known defect, which a tester (a model) reproduced.

**Cause.** After the reply, the caller of `fallocate` waits for the pages of its range while the kernel refuses every size. A READ that had locked one waited for a restoration.

**Fix.** Only a page with padding needs the true size. A READ that has waited 100 ms after a resize, or in the way of a write, is answered without it if all its pages are inside the file. Otherwise, if it is a readahead,
it fails, and the kernel requests single pages (`CacheHandle::admit_without_size`).

**A partial last page** still stalled (`pages/zero-range-stalls-partial-page`): answering its READ would return its padding as data, and an error would reach the reader. So the size must be true before the `fallocate` starts.
Its only earlier request is the GETXATTR of `file_remove_privs`, which `S_NOSEC` suppressed. Only `FUSE_HANDLE_KILLPRIV_V2` enables that flag, so every mount now uses version 1. If the sender of that GETXATTR
may be zeroing a range, the mount restores the size and keeps the lock for the rest of the call, as for a write through the page cache.

`EOPNOTSUPP` while the size is unbounded was rejected: it would fail a call that works today, after every remote change and without any reader.

**Test.** Both scripts.

**Cost.** One more request for each `fallocate` and truncation. After an outage within the call, both calls can still wait.
