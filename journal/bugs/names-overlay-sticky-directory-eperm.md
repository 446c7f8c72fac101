# On overlayfs, a user could not recreate a name in a sticky directory

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

Found by a tester, a model. The test is the scenario `names/overlay-sticky-directory-eperm`.

**Cause.** overlayfs replaces root's whiteout with the user's uid and the mounter's capabilities. The mount repeated the sticky check with the capabilities in `/proc`, which are the user's, and gave `EPERM`.

**Fix.** The kernel's result stands if the name still has the inode that it checked. See [the checks inside each operation](names-old-owner-sets-acl.md).
