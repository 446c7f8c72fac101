# On overlayfs, a file that was opened before its copy-up was deleted while open

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

Script: `names/overlay-open-file-deleted-after-copy-up`. Found by a tester (a model).

**Cause.** overlayfs opens the copy only at the descriptor's next use. Until then the mount has no handle, so the removal of the last name deleted the inode.

**Fix.** The mount pins a removed copy until the kernel forgets it. It first did so only for inodes with overlayfs's `origin` xattr, which [missed some copies](names-overlay-linked-open-file-deleted-after-copy-up.md).
A removal by another node is outside overlayfs's own rules, which forbid changes to a mounted layer.

**Test.** The script.
