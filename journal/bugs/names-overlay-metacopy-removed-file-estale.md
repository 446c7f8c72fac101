# With `metacopy=on`, a removed file was deleted while it was open

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

Script: `names/overlay-metacopy-removed-file-estale`, which is also its test. Found by a tester (a model).

**Cause.** The mount [recognizes a copy](names-overlay-linked-open-file-deleted-after-copy-up.md) by the change of its owner. A later copy of only the data makes none.

**Fix.** That copy ends with the removal of the `metacopy` xattr, which now records the file too. **Cost.** None.
