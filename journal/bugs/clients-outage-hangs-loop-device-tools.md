# Before Linux 6.18, an outage hangs programs that read the mount's loop device

Open for `blkid`. Found by a tester (a model), on Linux 6.1. A regression from [the fix for `syncfs`](clients-syncfs-commits-nothing-on-old-kernels.md), which is kept because the bug before it lost data.
`clients/stopped-mount-hangs-loop-device-status` tests the fixed part. The rest has no test, since the hang would affect every other test on the host.

About 35 s into an outage with an uncommitted change, `losetup -a`, `mount -o loop` of another image and `blkid` hung until its end.

**Cause.** The flusher's write of the dirty page waits for the commit, and blocks the backing file's thread and the loop device's worker.

**Partial fix.** The backing file's attributes no longer expire, so a query of the device's status sends no request. A read of the device, as by `blkid`, still queues behind that write.
