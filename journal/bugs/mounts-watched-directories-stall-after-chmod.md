# Each watched directory stalled a lookup for 5 s after a remote `chmod`

A tester (a model) showed it with `mounts/watched-directories-stall-after-chmod`, which is also its test: `find` over 12 empty directories took 60 s.

**Cause.** Pruning drops the dentry, but an inotify watch keeps the inode, so no FORGET arrives. The mount took the next LOOKUP for a revalidation, and ran the permission refresh before its reply.
The refreshing thread's walk waited for that same lookup.

**Fix.** A directory's LOOKUP that needs a refresh first reads its sender's stack. If it creates the dentry, the GETATTR of the next permission check runs the refresh, as it does for every other new dentry.
That holds whatever has dropped the dentry.

Rejected: marking a pruned directory's dentry as unknown. The kernel also evicts dentries by itself, and the tester saw the timeout without a watch.

**Cost.** One read of `/proc` before a refresh, which starts a thread.
