# On overlayfs, a link is unusable while the file is open without its first name

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

Found by a tester, a model. The test is the scenario `names/overlay-link-unusable`.

**Cause.** overlayfs keeps revalidating the first upper dentry of an inode, even after that has lost its name.

**Fixed for `O_TMPFILE`.** Its dentry has the name `/`, whose lookup gave `EINVAL`. No path reaches that dentry, so it now never expires. The scenario is `names/overlay-tmpfile-link-unusable`.

**Fixed for a removed first name.** The kernel ends a dentry's TTL when it unlinks it, and the revalidation is a LOOKUP of the old name. The mount remembers at least the last 100,000 names that it has removed from files with other links,
and confirms one if the caller's stack shows overlayfs revalidating. [A reused name has its own fix](names-overlay-link-unusable-after-name-reuse.md).

**Cost.** A failed lookup of such a name reads `/proc`.
