# After `umount -f`, mappings and `sendfile` return old data

Script: `history/forced-umount-keeps-old-data`, by a tester (a model). It is fixed only in part.

**Cause.** `umount -f` aborts the connection even if the unmount fails. The abort drops no page, and the kernel refuses every later notification and `open`. The mount gets no request before it.

**Fix.** Before it releases a lock after such an abort, the mount evicts the pages through their users: `process_madvise(MADV_PAGEOUT)` for each mapping, and `POSIX_FADV_DONTNEED` on a copy of each
descriptor (`own_mount/page_eviction.rs`). The next access needs a request, which fails. The inode of the connection's `abort` file shows that no other file system has taken the device number.

A first version evicted only at the mount's exit, and failed 2 of 3 runs. Probably another node's write had already caused a release, which took the refused notifications for success.

**Open.** The kernel pages out neither a locked page nor one that is mapped twice, as `history/forced-umount-keeps-shared-page` shows. `sendfile` still reports the old end of the file,
since nothing can raise the size. A mount without root may not evict mapped pages.

**Cost.** Two scans of `/proc` after an abort.

| Option | Why not |
|---|---|
| Keep the client's locks until the files are closed | No RELEASE arrives any more. One forgotten process would block every other node, and an operator uses `umount -f` to end such waits |

Killing the mount process before `umount -f`, and letting its watchdog finish, leaves no old data.
