# A rename over an `O_TMPFILE` file fails if it replaced a whiteout, or its directory is gone

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

A tester (a model) found it with `names/overlay-tmpfile-over-whiteout-estale`. It remains from [the fix of such renames](names-overlay-rename-over-open-tmpfile-einval.md).

**Cause, from the code.** overlayfs links the file under a temporary name and renames it, and `UnnamedFiles` does not learn the final name. `lookup_anonymous_dentry` first reads the deleted parent.
