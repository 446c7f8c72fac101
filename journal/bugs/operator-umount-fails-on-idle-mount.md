# `umount` failed with `EBUSY` because the mount was using itself

A tester (a model) showed it with `operator/umount-fails-on-idle-mount`, which is also its test.

To apply another node's `chown` or directory rename, a thread of the mount process opens a path of its own mount.

`logmerge umount` now retries `EBUSY` for 2 s. Root's `umount` sends a STATFS first. The mount answers it after the running events, and delays new ones until that
process exits, or for a 20th of the lease. A private clone of the mount was rejected: while one exists, `umount` does not wait for the commit.

A direct `umount(2)` and `fusermount3 -u` send no earlier request, so **they can still fail** in this race.

Cost: `logmerge umount` takes 2 s to refuse a mount that is in use.
