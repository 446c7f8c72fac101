# `umount` waits for the servers once the lease has expired, although another namespace has the file system

Script and test: `clients/umount-hangs-after-lease-expiry`. Found while fixing [the wait in its STATFS](clients-umount-hangs-without-leader.md).

**Open.** The probable cause is the command's `stat` of the mount point, which needs a lease. That has not been traced, and no fix has been attempted.
