# The last page of a mapping on a covered or detached mount raises `SIGBUS`

**Fixed** by [one kind of mount](../one-kind-of-mount.md). The scenario now passes; the rest describes the earlier builds.

Script: `pages/last-page-raises-sigbus`. It is the open remainder of [K36](pages-detached-mount-raises-sigbus.md).

**Failed attempt.** A short READ lowers the size without a path to the file, and with that the script passed. But `fuse_read_update_size` ignores that size after any notification since the request, and
`fuse_do_readpage` makes the page readable regardless. In a process that the mount may not inspect, with a second thread in `fstat`, 10 of 30 `sendfile` calls then returned the padding as data. Without the change none did.
The mount cannot find out whether the size was lowered.
