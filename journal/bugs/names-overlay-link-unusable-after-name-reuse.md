# On overlayfs, a link was unusable once another file had its first name

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

It remained of [`names/overlay-link-unusable`](names-overlay-link-unusable.md). A model showed it with `names/overlay-link-unusable-after-name-reuse`.

**Cause.** overlayfs revalidates the removed dentry and the new one with the same LOOKUP, and confirming the old file would unhash the new one.

**Fix.** The removed dentry gets an unlimited TTL, so it sends no LOOKUP (`names/unhashed_dentries.rs`). `fuse_unlink` resets the TTL, and only a revalidation's reply sets it. So a thread of the mount starts one during the removal,
and the mount answers it when `/proc` shows the dentry as deleted. It does so only if the caller's stack shows overlayfs, which only root can read. [A rename over the link remains open](names-overlay-rename-over-link-estale.md).

**Tests.** That script, and `names/overlay-backup-link-unusable`, which uses the link at once. **Cost.** When overlayfs removes a name of a file with other links, the mount starts a thread, and other path walks wait for it. [A concurrent lookup can stall that](names-lookup-stalls-link-removal-after-overlay.md).
