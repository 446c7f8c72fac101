# On overlayfs, a copied file gave `ESTALE` after a mount with a cold cache

Script: `names/overlay-copied-file-estale-after-remount`, which is also its test. Found by a tester (a model), in an unreleased build. The file worked for one call.

**Cause.** Since [the mount resolves file handles](names-file-handle-stale-after-rename.md), `ovl_lookup` decodes a copy's `origin` xattr to a disconnected dentry of the lower file, and keeps it.
From Linux 6.16 such a dentry has the epoch 0, so `fuse_dentry_revalidate` rejects it without a request.

**Fix.** The LOOKUP of `.` in a file with [one link](names-overlay-index-loses-synced-write.md) fails if the caller's stack shows `ovl_lookup`, which then treats the origin as stale, as with 0.2.0. A mount that cannot read the stack refuses it once it has had an upper layer.
[That leaves a gap](names-overlay-origin-estale-without-root.md).

**Failed attempt.** Answering the revalidation, a LOOKUP of `/` in the file. `strace` showed that Linux 7.3 sends none. The answer remains for older kernels, where it was not run.

**Cost.** While the kernel does not have the lower file, overlayfs reports the copy's own inode number. On a mount by a user other than root that has had an upper layer, `open_by_handle_at` resolves only cached files.
