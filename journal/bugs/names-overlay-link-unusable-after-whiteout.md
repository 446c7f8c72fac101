# On overlayfs, `ln a b; rm a` of a lower file makes `b` unusable

Script: `names/overlay-link-unusable-after-whiteout`. Found by a tester (a model).

**Cause, from the code.** overlayfs removes the name by renaming a whiteout over it. The revalidation of the file's first dentry then finds that whiteout, as after [a reuse of the name](names-overlay-link-unusable-after-name-reuse.md).

**Open.** No fix has been built. **Test.** The script, as an expected failure.
