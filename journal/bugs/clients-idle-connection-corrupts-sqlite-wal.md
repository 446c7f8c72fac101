# After a fence, an idle process made new SQLite WAL connections lose transactions

Found by a tester (a model) with `clients/idle-connection-corrupts-sqlite-wal`, which is also the test. In one run 568 of 718 acknowledged rows were lost, with no error.

While an `O_RDWR` descriptor that lost a lock is open, [every writeback of its file is refused](clients-lost-lock-mapped-store-overwrites.md) and the pages are dropped. So the `-shm` mapping of the new connections reverted repeatedly. Only `msync` and `close` reported that, and SQLite checks neither.

A refused writeback now fails every `O_RDWR` handle of the file before the pages are dropped, so its next lock request or page read fails. Unlocking such a handle releases the lock, and reports the error.

Not tried: keeping the pages. The kernel considers them clean, so they would still revert on eviction or another node's access.

Cost: until the lost descriptor is closed, programs that store into that file get `EIO` or `SIGBUS`. The scenario therefore logs acknowledged rows to a local file, and accepts a writer's `SIGBUS`.
Since both writers can get that before their first row, it also checks a row from before the fence, and requires one after the idle process has exited.
