# A non-owner's `chown(path, -1, -1)` removed capabilities and the setgid bit

Script: `names/empty-chown-by-non-owner-removes-privileges`, which is also its test. Found by a tester (a model).

**Cause.** `fuse_setattr` drops the change of the mode, so `setattr_prepare` checks no ownership, and removes the capabilities. The mount refused only the SETATTR that follows, and not for setgid without group execute permission.

**Fix.** The check covers that mode, and also runs in the REMOVEXATTR of a `chown`. It is left to overlayfs for its callers, whose owner had got a false `EPERM` in a user namespace.

**Cost.** The removal of capabilities reads `/proc`.
