# `open_by_handle_at` gives `ESTALE` for an evicted directory

Open. It is what remains of [`names/file-handle-stale-after-rename`](names-file-handle-stale-after-rename.md), and `names/directory-handle-stale-after-rename` shows it.

The kernel would create a dentry without a path and connect it later, which the mount's table of dentries cannot represent. No fix was attempted.
