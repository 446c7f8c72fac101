# An overlayfs copy-up removed file capabilities

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

Script: `names/overlay-copy-up-removes-capabilities`. Found by a tester (a model). A `chown` or `truncate` that caused the copy also failed with `ENODATA`.

**Cause.** `ovl_copy_up_metadata` copies the xattrs and then calls `ovl_set_size` and `ovl_set_attr`. The mount deleted `security.capability` at each change of the size or owner.

**Fix.** On a mount with an upper layer, a SETATTR without a handle keeps the xattr if the file has no name, or the caller's stack shows a copy-up. A real `chown` or `truncate` still loses it, because `setattr_prepare` removes it first.

**Failed attempt.** Keeping the xattr at the change of the owner alone.

**Test.** The script. **Cost.** On a mount with an upper layer, two reads of `/proc` for each `chown` or `truncate`.
