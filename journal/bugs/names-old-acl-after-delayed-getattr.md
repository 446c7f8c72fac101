# A replaced ACL granted access after a delayed GETATTR

Found by a tester, a model. The test is the scenario `names/old-acl-after-delayed-getattr`.

**Cause.** The kernel drops its ACL before a GETATTR, not at the reply. Another thread cached the old ACL meanwhile, and the reply's TTL kept it in use for a second.

**Fix.** Since [the removal of TTLs](names-changing-mount-answers-from-cache.md), each permission check drops the ACL first. The kernel no longer keeps one either: see [names-getxattr-returns-old-acl.md](names-getxattr-returns-old-acl.md).
