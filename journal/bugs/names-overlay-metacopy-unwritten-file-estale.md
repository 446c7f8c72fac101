# With `metacopy=on`, `fstat` of an open, removed file gave `ESTALE`

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

Script: `names/overlay-metacopy-unwritten-file-estale`, which is also its test. Found by a tester (a model).

**Cause.** The descriptor has only the lower file open. The mount pins a removed upper file if it knows it as a copy, and [learned that](names-overlay-metacopy-removed-file-estale.md) of an earlier mount's copy only at its first write.

**Fix.** overlayfs reads the `metacopy` xattr when it looks the file up, which now records the copy too. **Cost.** The removal of such a file takes a second operation.
