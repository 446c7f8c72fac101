# After `umount -f`, a page that is mapped twice keeps old data

Script: `history/forced-umount-keeps-shared-page`, an expected failure. It is what remains of [a bug that a tester (a model) found](history-forced-umount-keeps-old-data.md).

**Fixed if the file has a descriptor with direct I/O**, which is any that is open `O_RDWR` from Linux 6.6 on. `fuse_file_mmap` then calls `invalidate_inode_pages2` without a request, so the mount
maps a copy of each descriptor. The test is `history/forced-umount-keeps-writable-page`. That attempt did not help the script, whose descriptor uses the page cache.

**Open otherwise.** `fuse_umount_begin` aborts the connection without a request, and an `open` then fails. What remains:

| Means | Why not |
|---|---|
| `MADV_PAGEOUT` | `madvise_cold_or_pageout_pte_range` skips a page with another mapping, and `process_madvise` allows no advice that unmaps one |
| `POSIX_FADV_DONTNEED`, `drop_caches` | `mapping_evict_folio` skips a mapped page |
| Keep a descriptor with direct I/O of every cached file | `mmap` sends no request, so every `open` would need one. It outlasts the user's `close`, so `umount` would be busy, or on a separate mount would not wait for the commit |
| Keep the locks, or kill the processes | A forgotten process would block every other node, or die although it never reads the page |
