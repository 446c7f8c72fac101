# `umount` waited for the servers once the lease had expired, although another namespace had the file system

Script and test: `clients/umount-hangs-after-lease-expiry`. A model found it while fixing [the wait in its STATFS](clients-umount-hangs-without-leader.md).

**Cause.** `strace` shows that util-linux 2.38 calls `stat` on the mount point, which needs a lease.

**Fix.** That GETATTR fails with `EIO` after 3 s, or when the lease has expired. The command then reads the mount table, and unmounts.
Any other `stat` must keep waiting and sends the same request, so the mount has to recognize the thread by its name and kernel stack. A mount by a user other than root cannot read that stack, and still waits.

**Cost.** None.
