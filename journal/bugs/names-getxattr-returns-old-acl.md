# fgetxattr returned a replaced ACL without a time limit

Found by a tester, a model. The test is the scenario `names/getxattr-returns-old-acl`.

**Cause.** The kernel caches an ACL, or its absence, with no TTL. Only a GETATTR, a lookup or an invalidation drops it, and `fgetxattr` causes none.

**Fix.** The mount invalidates the inode during each GETXATTR of an ACL. The kernel then returns the reply to its caller and does not keep it.

**Rejected.** Recording those inodes and invalidating them before a release. The watchdog would need that table too, for a stopped mount.

**Cost.** One notification for each ACL request, which is each permission check by a user other than the owner. It also discards overlapping attribute replies, so it first
waits up to 50 ms for a running refresh. With six such readers busy, 1,002 checks directly after a remote `chmod` were all right.
