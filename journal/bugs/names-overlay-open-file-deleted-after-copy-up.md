# On overlayfs, a file that was opened before its copy-up was deleted while open

Script: `names/overlay-open-file-deleted-after-copy-up`. Found by a tester (a model).

**Cause.** overlayfs opens the copy only at the descriptor's next use. Until then the mount has no handle, so the removal of the last name deleted the inode.

**Fix.** The mount records the inodes that get overlayfs's `origin` xattr. If it removes one, it pins it until the kernel forgets it. Pinning every removed file was rejected, since each `unlink` would become two operations.
A removal by another node is outside overlayfs's own rules, which forbid changes to a mounted layer.

**Test.** The script. **Cost.** A table lookup in each removal. The table holds at most 65,536 inodes.
