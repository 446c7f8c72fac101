# The first check through a descriptor uses an old mode, on an inode that its mount cannot refresh

**Fixed** by [one kind of mount](../one-kind-of-mount.md). The scenario now passes; the rest describes the earlier builds.

It is what remains of [`names/access-uses-old-mode`](names-access-uses-old-mode.md). A model showed it with `names/fchdir-uses-old-mode`, in 32 to 95 of 200 calls.

**Cause.** `fchdir`, and a walk that starts at the inode, send one GETATTR, from `fuse_perm_getattr`. `fuse_do_getattr` reads the attribute version before it queues the request, so the invalidation for a concurrent read of the ACL can spoil it before the mount knows of it or of the new mode.
`fchdir` is not repeated after `ESTALE`. Writes to an unreachable file discard replies too, and the mount does not delay those that have started.

**Failed attempt.** The mount omitted that invalidation for an inode whose refresh had failed. Permission checks do not need it, since `fuse_perm_getattr` calls `forget_all_cached_acls`.
No `fchdir` of 400 was then wrong, but `fgetxattr` returned the previous ACL after 49 of 50 remote changes, instead of none. It was dropped.

**Not tried.** Sending each change of a mode or ACL to the inode's users, as `chown` does, so that they invalidate once. A mount past its lease would still return the old ACL.
