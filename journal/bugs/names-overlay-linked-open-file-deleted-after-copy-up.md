# An open lower file with two links is deleted after its copy-up

Script: `names/overlay-linked-open-file-deleted-after-copy-up`. Found by a tester (a model).

**Probable cause.** [The fix for one link](names-overlay-open-file-deleted-after-copy-up.md) recognizes a copy by its `origin` xattr, which such a copy does not get.

**Open.** No fix has been built. One to try is to record the inode when the copy-up sets its owner. **Test.** The script, as an expected failure.
