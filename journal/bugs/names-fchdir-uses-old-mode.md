# The first check through a descriptor uses an old mode, on an inode that its mount cannot refresh

Open. It is what remains of [`names/access-uses-old-mode`](names-access-uses-old-mode.md). A model showed it with `names/fchdir-uses-old-mode`, in 32 to 59 of 200 calls.

`fchdir`, and a walk that starts at the inode, send one GETATTR, and `fuse_permission` sends no second. `fuse_do_getattr` reads the attribute version before it queues the request, so an invalidation can spoil it before the mount knows of it or of the new mode.
The mount cannot omit that invalidation, because the kernel would keep the ACL, and `fchdir` is not repeated after `ESTALE`. Writes to an unreachable file discard replies too, and the mount does not delay those that have started.
