# `open` passed the check of a mode that another node had replaced

It was known from reading, as [K20](known-k20-permission-refresh-gives-up.md). A model reproduced it with `names/open-uses-old-mode`, which is its test.

**Cause.** A mount without capabilities cannot [refresh](../permission-refresh.md) an inode below a root that it may not search. While writes or reads of the ACL make the kernel discard attributes, the old mode stays.

**Fix.** The mount remembers a failed refresh, and then checks the caller's credentials itself: in an open, a lookup, a truncation, and a change of entries or xattrs. A refresh that times out gets a second attempt
while the caller waits. [Other checks have their own fix](names-access-uses-old-mode.md).

**Cost.** Each of those requests on such an inode reads `/proc`. A blocked refresh delays its caller for half a lease instead of a quarter.
