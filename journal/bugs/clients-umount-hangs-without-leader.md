# `umount` waited for the servers although another namespace had the file system

Script and test: `clients/umount-hangs-without-leader`. Found by a tester (a model).

**Cause.** The command sends a STATFS first. Its commit had a timeout, but its status request to the leader had none. 465e3c4 fails too.

**Fix.** Both share the timeout of 3 s. The STATFS then fails, which `umount` ignores. **Cost.** None. [The hang remains after the lease has expired](clients-umount-hangs-after-lease-expiry.md).
