# A durable rename lacked the stores that preceded it

Found by a tester (a model) with `pages/renamed_file_lacks_mapped_stores`. `times/mapped-file-time-changes-without-store` and `programs/mapped-store-overwrites-mtime` have the
same cause: the kernel keeps modified pages for 30 s, and nothing asked for them earlier.

| How to get them | Outcome |
|---|---|
| An invalidation | Only the fallback. It also drops the clean pages, and the pinned ones of [a direct read](pages-read_into_mapping_lost.md) |
| **`sync_file_range` by a thread of the mount** | Kept. Before Linux 6.16 it returns before the WRITE is answered, so a barrier of the request queue follows |

| Before | Files that are written back |
|---|---|
| `stat`, `utimensat`, `link`, `rename` of a file | That file |
| `rename` of a directory, `fsync` of a directory, `syncfs`, each `commit_interval` | All mapped files |
| `rename`, `unlink`, `rmdir`, an `open` for writing | The caller's, among the 16 files whose pages were last read or written back |

Without that limit, a program that creates and maps n files would cause n²/2 calls.

Tests: the three scripts, and `committed_rename_includes_the_earlier_stores_through_a_mapping`.

Cost: a thread for each file in those cases, and a page that is modified continuously is written every 2 s instead of every 30 s. Before Linux 6.6 every `O_RDWR` file with cached pages counts as mapped.

**Not covered:** FUSE does not report the time of a store. A file that was already open, and is written after the store, can still be older than the mapped file, by up to `commit_interval`.
