# On overlayfs, a rename over a file from `O_TMPFILE` failed with `EINVAL`

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

Script: `names/overlay-rename-over-open-tmpfile-einval`, which is also its test. Found by a tester (a model). A creation of its name did too, instead of `EEXIST`.

**Cause.** overlayfs keeps the file's first upper dentry, whose name is `/`. `fuse_dentry_revalidate` ignores [its unlimited TTL](names-overlay-link-unusable.md) with `LOOKUP_RENAME_TARGET` or `LOOKUP_EXCL`, and the mount refused that name.

**Fix.** The LOOKUP names only the directory in which the file was created. The mount remembers the names of at least about 100,000 such files, and selects one by the last component of the caller's target path, from `/proc/TID/mem`.
The kernel compares the inode numbers, so a wrong choice only fails the call. [That remains possible](names-overlay-rename-over-equally-named-tmpfile-estale.md).

**Cost.** Such a call starts a thread and reads `/proc` (not timed).
