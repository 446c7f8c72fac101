# On overlayfs, `ln a b; rm a` of a lower file made `b` unusable

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

Script: `names/overlay-link-unusable-after-whiteout`. Found by a tester (a model).

**Cause.** overlayfs removes the name by renaming a whiteout over it. The revalidation of the file's first dentry then found that whiteout.

**Fix.** The mount also [remembers](names-overlay-link-unusable.md) the names that a rename has replaced. overlayfs never revalidates a whiteout, so one counts as a missing name.

**Test.** The script. **Cost.** A lookup that finds a whiteout under such a name reads `/proc`.
