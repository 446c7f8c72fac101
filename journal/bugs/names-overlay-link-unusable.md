# On overlayfs, a link is unusable while the file is open without its first name

Found by a tester, a model. The test is the scenario `names/overlay-link-unusable`.

**Cause.** overlayfs keeps revalidating the first upper dentry of an inode, even after that has lost its name.

**Fixed for `O_TMPFILE`.** Its dentry has the name `/`, whose lookup gave `EINVAL`. No path reaches that dentry, so it now never expires. The scenario is `names/overlay-tmpfile-link-unusable`.

**Open for a removed first name.** Calls on the other link fail with `ESTALE` until the file is closed. The kernel ends a dentry's TTL when it unlinks it, and the revalidation is a LOOKUP of the old name that
does not say which inode it expects. Confirming it would bring the removed name back for other callers. The caller's stack could tell them apart, but not which inode is meant once the name has been reused.
