# An open lower file with two links was deleted after its copy-up

Script: `names/overlay-linked-open-file-deleted-after-copy-up`. Found by a tester (a model). Reads of the earlier descriptor failed with `ESTALE`.

**Cause.** [The fix for one link](names-overlay-open-file-deleted-after-copy-up.md) recognized a copy by its `origin` xattr, which `ovl_do_copy_up` omits when it breaks a link. Its table also ignored every copy after the 65,536th.

**Fix.** Copies are no longer recognized. `ovl_make_workdir` sets an overlay xattr before it accepts an upper layer. From then on the mount pins every file that it removes, until the kernel forgets it.
Recognizing a copy by the caller's stack was rejected, since only root can read that.

**Test.** The script. **Cost.** Once a mount has had an upper layer, each removal of a file takes a second operation, which deletes the orphan.
