# A full file system reverted SQLite's WAL index, and synced transactions vanished

Script and test: `pages/full-file-system-reverts-wal-index`. Found by a tester (a model). All 10 acknowledged rows were lost, with no fault of any node.

The cause, fix and cost are those of [the reverted mapping under a lock](pages-full-writeback-reverts-locked-mapping.md). The connection now gets an error or `SIGBUS`, so the script runs it in a child process, and a new one recovers the log.
