# After `umount -f`, a page that is mapped twice keeps old data

Script: `history/forced-umount-keeps-shared-page`, an expected failure. It is what remains of [a bug that a tester (a model) found](history-forced-umount-keeps-old-data.md).

**Fixed if the file has a descriptor with direct I/O**, which is any that is open `O_RDWR` from Linux 6.6 on. `fuse_file_mmap` then calls `invalidate_inode_pages2` without a request, so the mount
maps a copy of each descriptor. The test is `history/forced-umount-keeps-writable-page`. That attempt did not help the script, whose descriptor uses the page cache.

**Open otherwise.** `fuse_umount_begin` aborts the connection without a request, and an `open` then fails. In Linux 6.12, every other invalidation in `fs/fuse` needs a reply, a notification or a writable descriptor. What remains:

| Means | Why not |
|---|---|
| `MADV_PAGEOUT` | `madvise_cold_or_pageout_pte_range` skips a page with another mapping, and `process_madvise` allows no advice that unmaps one |
| `POSIX_FADV_DONTNEED`, `drop_caches` | `mapping_evict_folio` skips a page with another reference, such as a mapping |
| Keep a descriptor with direct I/O of every cached file | `mmap` sends no request, so every `open` would need one. It outlasts the user's `close`, so `umount` would be busy, or on a separate mount would not wait for the commit |
| Keep the locks, or kill the processes | A forgotten process would block every other node, or die although it never reads the page |

**Failed attempt.** A build gave every read-only descriptor direct I/O, and the script passed. But every read then pins its buffer, so [the loss of reads into a mapping](pages-io_uring_read_into_mapping_lost.md) reached read-only
descriptors: 5 of 5 copies had lost pages, and 0 of 5 without the change. Lost data in plain use is worse. It would not have helped a mapping whose descriptor is closed.
