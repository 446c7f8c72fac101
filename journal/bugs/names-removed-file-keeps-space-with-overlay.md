# A mount that had had an overlayfs upper layer kept the space of removed files

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

Script: `names/removed-file-keeps-space-with-overlay`, which is also its test. Found by a tester (a model), in an unreleased build.

**Cause.** [A fix](names-overlay-linked-open-file-deleted-after-copy-up.md) pinned every removed file until its FORGET. After another node's rename, the dentry of the old name kept the inode, so none came.

**Fix.** Only the files that overlayfs may have copied up are pinned. overlayfs forbids other nodes to rename those. **Cost.** None.
