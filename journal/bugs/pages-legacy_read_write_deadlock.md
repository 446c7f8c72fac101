# In legacy mode, `pread` and `pwrite` of one page deadlocked

Script: `pages/legacy_read_write_deadlock`, by a tester (a model), which is also the test.

**Cause.** Before a direct read, the mount had modified pages written back by dropping them. That waited for a page that a write through the page cache had locked, and the write waited for this invalidation to end.

**Fix.** The mount uses `sync_file_range` instead, which is no invalidation and locks only modified pages. A write keeps only an invalid page locked.

**Cost.** Such a read writes back all modified pages of the file, not only those in its range.
