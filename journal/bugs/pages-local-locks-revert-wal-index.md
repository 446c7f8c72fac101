# With `--local-posix-locks`, a full file system still reverted SQLite's WAL index

Script and test: `pages/local-locks-revert-wal-index`. Found by a tester (a model).

**Cause.** [The fix](pages-full-writeback-reverts-locked-mapping.md) depended on lock requests, which that mount does not get.

**Fix.** There every failed writeback fails the file's `O_RDWR` handles. **Cost.** Programs without locks can get `SIGBUS` there too.
