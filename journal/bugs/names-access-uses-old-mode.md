# `access` used an old mode on an inode that its mount cannot refresh

It remained of [`names/open-uses-old-mode`](names-open-uses-old-mode.md). A model showed it with `names/access-uses-old-mode`, which is its test.

**Cause.** No request follows the check of `access` or `chdir`, or any denial, so the mount cannot repeat it. Each read of the ACL invalidates the inode, and `fuse_change_attributes` then discards the overlapping reply with the new mode.

**Fix.** The caller refreshes the inode (`attributes/caller_refresh.rs`). A path walk sends a LOOKUP and then a GETATTR, and invalidations wait from the first reply until the second has been applied. `getxattr` of a `user.` name is now checked again too.

**Failed attempts.** Without a lock around the invalidation, one that had already passed its check spoiled about 1 call in 500. One more invalidation, to discard older replies, also discarded every [first check through a descriptor](names-fchdir-uses-old-mode.md).

**Cost.** After a remote change of such an inode's mode, a read of its ACL can wait for a 20th of the lease.
