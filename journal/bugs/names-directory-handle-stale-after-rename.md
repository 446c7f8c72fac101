# `open_by_handle_at` gave `ESTALE` for an evicted directory

It remained of [`names/file-handle-stale-after-rename`](names-file-handle-stale-after-rename.md). A model showed it with `names/directory-handle-stale-after-rename`, which is its test.

**Cause.** The mount refused the request, because the kernel would create a dentry without a path, which the mount's table cannot represent.

**Fix.** The mount first looks up the directory's current path, as after a remote rename. The kernel then finds that dentry.

**Cost.** The mount may list each ancestor to find a name.
