# On overlayfs, a rename over one of two equally named `O_TMPFILE` files fails

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

It is what remains of [`names/overlay-rename-over-open-tmpfile-einval`](names-overlay-rename-over-open-tmpfile-einval.md). A model showed it with `names/overlay-rename-over-equally-named-tmpfile-estale`.

The mount identifies the file by the directory of its creation and the last component of the caller's path. If two files share both, it chooses the later one, and a call on the other fails with `ESTALE`, without effect.
So does every such call by a process that the mount may not trace. The mount cannot resolve the whole path, which belongs to the overlay, while the caller holds that directory's lock.
