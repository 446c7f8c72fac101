# A `syncfs` that the kernel does not forward commits no store through a mapping

**Fixed** by [one kind of mount](../one-kind-of-mount.md). The scenario now passes; the rest describes the earlier builds.

Script and test: `pages/syncfs_skips_mapped_stores`. Found while adding [synchronous commits](../synchronous-commits.md).

**Open: the kernel waits for no reply,** so a commit before the reply to each writeback would not help.

| Step | In Linux |
|---|---|
| The store | `fuse_page_mkwrite` sends no request |
| The writeback | Every FUSE mount has `SB_I_NO_DATA_INTEGRITY`. For that flag, `sync_inodes_sb` wakes the flusher threads and returns. Before 6.16, `fuse_writepages` ended a page's writeback once it had copied the page |
| The end of the call | `fuse_sync_fs` returns at once unless the connection has `sync_fs`, which these mounts are not given |

Kernels between those two changes do wait for the reply. A commit for each writeback was not built for them: a writeback does not show its cause, so each release of a lock would wait for one too.
