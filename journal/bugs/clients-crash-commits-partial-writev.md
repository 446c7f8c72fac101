# A crash leaves a part of a `writev` committed

**Closed, and its scenario removed:** ext4 does the same. See [one kind of mount](../one-kind-of-mount.md).

Script: `clients/crash-commits-partial-writev`, from a lead of a tester (a model). At 465e3c4, 10 of 12 files were torn.

**Cause.** `fuse_direct_io` sends a WRITE for each 256 segments, and `fuse_send_write` puts nothing in a request that shows another to follow. Each is an operation of its own.
Any commit can come between two, and on a mount that is not `fuseblk` one always does. A release also stops waiting for the next part after an eighth of a lease without a commit.

**Failed attempt.** 65de5d1 copied all buffers with `process_vm_readv` at the first request, applied them at once, and only acknowledged the later requests. The script passed. But no
call is certain to send its later requests, and the kernel derives the count and the file position from their replies. A tester (a model) found three bugs, so it was undone:

| Trigger | Effect | Test |
|---|---|---|
| The writer is killed | The shared file position was inside the data, and the next write overwrote it | `clients/killed-writev-leaves-position-inside-data` |
| The mount gets SIGTERM | More was committed than the call returned | `clients/sigterm-writev-writes-more-than-reported` |
| An earlier `writev` exceeded 1 MiB | Every later sequential call was still torn by a crash | The script covers it |

It had also raised the median 4 KiB write from 15 to about 26 µs. `clients/split-writev-matches-tmpfs` checks the calls that the kernel cuts short.

**Why the parts cannot wait either**, from Linux 6.12. `fuse_direct_io` adds each reply's count to its result, and returns that sum if a later request fails. So once the first part is answered, a crash makes the call report it as written.
A mount that commits each call before it returns must therefore commit that part, alone or with data that the call may never report.

| Rejected | Why |
|---|---|
| Keep the parts until the last one | The last can fail, and the call then reports the earlier ones as written |
| Raise `fs.fuse.max_pages_limit` | It is a setting of the whole host, for root, from Linux 6.13 |
