# An overlay whose lower layer alone is on a user's mount can lose access to copied files

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

It is what remains of [`names/overlay-copied-file-estale-after-remount`](names-overlay-copied-file-estale-after-remount.md). A model showed it with `names/overlay-origin-estale-without-root`.

It takes an overlay by root with `index`, `metacopy` or `redirect_dir`, on a mount by another user. That mount cannot tell overlayfs's LOOKUP of `.` from that of `open_by_handle_at`, and answers it.
By the kernel's source, any mount has the same failure if a process holds the lower file through `open_by_handle_at` alone: `fuse_get_dentry` then returns the disconnected dentry without a request. That was not run.
