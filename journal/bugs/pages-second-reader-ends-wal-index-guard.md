# A second read-only SQLite connection ended the guard against a reverted WAL index

A tester (a model) found it in [the fix for one such connection](pages-read-only-connection-keeps-reverted-wal-index.md), with a variant of that scenario. After the writer had exited, a second read-only connection opened, and then the first closed.
The next writer overwrote the last acknowledged `COMMIT` in both attempts whose cut hit the window.

**Cause.** Only the lock holders at the writer's close got its lost writeback. The second reader trusted the index because the first held its lock, and the guard ended with the first.

**Fix.** A new lock holder takes that writeback from the file's other holders, and prefers a lost one.

**Test.** `new_page_writer_fails_while_a_reader_has_held_a_lock_since_the_stores_were_discarded` now has the second reader. The tester's script was not adopted, since it is a race and otherwise equals that scenario.

**Cost.** After such a loss, writers on that node fail until all of its connections have been closed at one time.
