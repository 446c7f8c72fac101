# A process that waited for another file system hung the mount

A tester (a model) showed it with `mounts/blocked-process-hangs-mount`, which is also its test.

**How it showed.** A job renamed a directory, and then blocked on a frozen ext4. Every walk through that directory's parent waited until the thaw.

**Cause.** A name's expiry waits until each thread has applied its reply. An uninterruptible sleep showed that only if its kernel function was in a list of 29, which had [been extended before](pages-waiting-creator-stalls-other-calls.md).
The sleeps of later calls are an open set.

**Fix.** The list is gone. The sleeps between a reply and its application are a closed set: they have a frame of FUSE on their stack, or are the VFS's `detach_mounts` and `shrink_dcache_parent` before it moves or
removes a dentry. A complete stack without those shows that the thread has passed the reply. So does a sleep in FUSE's own code, which precedes a request, and a wait for a later reply. Page waits count as before.

A thread sets its state before it leaves its CPU, and its stack is incomplete until then. So the stack counts only if `/proc/TID/syscall` then shows a sleeping thread, and the number of its sleeps has not changed.

Rejected: comparing the registers of the system call, which would have to be read before each reply with a TTL.

**What remains.** A thread that blocks in `execve` while it closes a file of a hung file system blocks the reads of `/proc` too (read, not run).

**Cost.** Four reads of `/proc` instead of one, for a thread in an uninterruptible sleep.
