# An idle descriptor that had lost a lock made other processes' mappings revert silently

Found by a tester (a model) with `clients/idle-lost-lock-reverts-other-mappings`, which is also the test.

It is the deterministic form of [the loss of SQLite WAL transactions](clients-idle-connection-corrupts-sqlite-wal.md), with the same cause, fix and cost.
