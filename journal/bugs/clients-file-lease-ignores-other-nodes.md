# `F_SETLEASE` excludes no other node

Script: `clients/file-lease-ignores-other-nodes`. Found by a tester (a model).

**How it shows.** A read lease is granted on one mount. Another node opens the file and writes, and the holder gets no signal.

**Cause.** `kernel_setlease` calls `generic_setlease` for a FUSE file, and the protocol has no request for a lease.

**Proof that it cannot be fixed**, from `fs/locks.c` of Linux 6.12. A mount would have to refuse the lease or honour it.

1. `generic_add_lease` decides from the inode's open counts (`check_conflicting_open`) and its other leases. A mount influences those only by having the file open itself, and only a writable descriptor refuses a read lease.
2. It sends no request, so that descriptor must exist from the reply to each OPEN on. `execve` of the file then fails with `ETXTBSY`, a lease on a file that no other node uses is refused, and a read-only mount cannot do it.
3. To honour a lease, the holder's mount must open the file for writing before another node's `open` returns. A mount does not learn of the grant, so any node that has the file open may be a holder.
4. Every writer would thus wait for all idle and stopped readers, which W21 forbids.

`sysctl fs.leases-enable=0` makes the kernel refuse all leases.

**Test.** The script, as an expected failure.
