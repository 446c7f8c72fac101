# An open lower file with two links was deleted after its copy-up

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

Script: `names/overlay-linked-open-file-deleted-after-copy-up`. Found by a tester (a model). Reads of the earlier descriptor failed with `ESTALE`.

**Cause.** [The fix for one link](names-overlay-open-file-deleted-after-copy-up.md) recognized a copy by its `origin` xattr, which `ovl_do_copy_up` omits when it breaks a link. Its table also ignored every copy after the 65,536th.

**Fix.** `ovl_make_workdir` sets an overlay xattr before it accepts an upper layer. From then on the mount records each file that gets both ids while it has no name, or during a copy-up by the caller's stack.
Other users' mounts cannot read that, and record every change of both ids. After 1,048,576 cached copies, every file counts as one.

**Failed attempt.** Pinning every removed file of such a mount [kept their space](names-removed-file-keeps-space-with-overlay.md).

**Test.** The script. **Cost.** The removal of a copy takes a second operation, which deletes the orphan.
