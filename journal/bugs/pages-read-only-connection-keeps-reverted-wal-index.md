# A read-only SQLite connection kept a reverted WAL index in use

A tester (a model) found it with `pages/read-only-connection-keeps-reverted-wal-index`. It also shows at 1547cb90.
A fence fell between the sync of a frame and the commit of the index. `COMMIT` succeeded, since SQLite ignores the result of its unlock. After `resume`, a new connection overwrote that frame.

**Cause.** [The guard against a reverted index](pages-fence-reverts-wal-index.md) ended with the last `O_RDWR` handle. A user without write permission holds its lock through a read-only one, so the new connection ran no recovery.

**Fix.** The close of a page writer passes its last writeback on to the file's remaining lock holders. If that is lost, then or later, new `O_RDWR` handles fail until those holders have closed the file.
A mark on the inode was not built: it would outlast those locks, or need a rule of its own to end.

**What remains.** With `--local-posix-locks` the mount does not know the holders, so the guard still ends with the last `O_RDWR` handle.

**Test.** The script, with a timeout of 400 s instead of 150 s for its 12 attempts, and `new_page_writer_fails_while_a_reader_has_held_a_lock_since_the_stores_were_discarded`.

**Cost.** After such a loss, the node's read-only connections must be closed too before a writer can start.
