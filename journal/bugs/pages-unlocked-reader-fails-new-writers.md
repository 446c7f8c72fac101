# Open: a descriptor that has released its lock makes new writers fail

A tester (a model) found it with `pages/unlocked-reader-fails-new-writers`, an expected failure. A monitor took and released a `flock`, and kept the file open. After a writer had lost a mapped store, and after `resume`,
each new `O_RDWR` descriptor on that node got `EIO` until the monitor closed the file.

**Cause.** [The guard against a reverted WAL index](pages-read-only-connection-keeps-reverted-wal-index.md) counts every descriptor that has requested a lock. That guard prevents a loss, so it stays.

**No fix was tried.** The guard could count only the owners that hold a lock, which the client's lock table knows.
