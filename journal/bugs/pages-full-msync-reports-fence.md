# On a full file system, `msync` gave `EIO` and blamed a fence

Found by a tester (a model) with `pages/full-msync-reports-fence`, which is also the test. It was a regression from [the fix for lost writebacks](pages-msync_succeeds_after_lost_store.md), which recorded
every failed writeback as a loss in a fence. The library's test missed it, since only a mount reports losses by process, and that report replaced the handle's `ENOSPC`.

Such a loss now keeps its error, and fails the `fsync` of no other file. Until `msync`, `fsync` or `close` has reported it, renames and removals in the writer's session still fail, with that error.
A program that maps its output would otherwise have its input removed.

Cost: for a minute, that session cannot remove files to free space.
