# `open_by_handle_at` gave `ESTALE` for a file that exists

A tester (a model) showed it with `names/file-handle-stale-after-rename`, which is also its test.

**Cause.** Without `FUSE_EXPORT_SUPPORT`, the kernel resolves a handle only from its cache, and a failed revalidation evicts the inode.

**Fix.** The mount negotiates it, and answers the lookup of `.` in a file. [Directories remain open](names-directory-handle-stale-after-rename.md).
