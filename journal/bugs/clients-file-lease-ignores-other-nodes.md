# `F_SETLEASE` excludes no other node

Script: `clients/file-lease-ignores-other-nodes`. Found by a tester (a model).

**How it shows.** A read lease is granted on one mount. Another node opens the file and writes, and the holder gets no signal.

**Cause.** `fuse_file_operations` in Linux's `fs/fuse/file.c` has no handler that forwards a lease, and the protocol has no request for one. So `fs/locks.c` grants it from the local inode's open counts.

**Open.** From that source, a mount can neither refuse a lease nor learn of it when it is granted. Its only influence is to have the file open itself. Neither way was built:

| Option | Why it is no fix |
|---|---|
| Open the file for writing when another node does, which breaks the local leases | A lease that is requested afterward is still granted, beside a remote writer |
| Keep each open file open for writing, so that every lease is refused | `execve` then fails with `ETXTBSY`, and a read-only mount cannot do it |

`sysctl fs.leases-enable=0` makes the kernel refuse all leases.

**Test.** The script, as an expected failure.
