# On a full file system, stores through a mapping reverted under a file lock

Script and test: `pages/full-writeback-reverts-locked-mapping`. A tester (a model) reported the lead. All 4 MiB read as their old contents, and the unlock succeeded.

**Cause.** A failed writeback drops its pages. Only a refusal after a fence [failed the handles](clients-idle-connection-corrupts-sqlite-wal.md). `ENOSPC` was left to `msync`, `fsync` and `close`, which a user of
shared memory, such as SQLite in WAL mode, does not check.

**Fix.** Any failed writeback fails the file's `O_RDWR` handles if one of them has been used for a lock. **Cost.** Those programs get `EIO` or `SIGBUS` until they have closed the file.

Without a lock, the pages still revert before `msync` or `close` reports the error, as they can on a local file system after a failed writeback. Failing those handles too was rejected: a program that is filling its output
would die of `SIGBUS` before its `msync` could report `ENOSPC`.
