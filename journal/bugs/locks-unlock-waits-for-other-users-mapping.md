# Each unlock waited for every user's mapped pages

A tester (a model) found it with `locks/unlock-waits-for-other-users-mapping`. It was the cost of [the rule that an unlock first writes mapped pages back](../replay-rules.md).

| Development build against a release build of 978bb0fa, on a loaded host | Before that rule | With it |
|---|---|---|
| Locks a second on an unrelated file, beside another user's busy mapping of 4 MiB | 3,384 | 12 to 14 |
| SQLite in WAL mode, `SELECT`s a second | 3,160 to 3,535 | 168 to 239 |
| The same, `INSERT`s | 136 to 170 | 28 to 44 |

**Cause.** `sync_before_signal` wrote back all files and committed, for every unlock, downgrade and test. A SQLite reader stores into its `-shm` mapping.

**Fix.** A [writeback lock](../writeback-locks.md) defers that until another node uses a lock of the same file.

**Still open** for a lock that several nodes use: `locks/lock-of-two-nodes-waits-for-other-users-mapping`, an expected failure. Each hand-off needs the writeback, since the mount cannot tell which stores were made under the lock.
SQLite's `INSERT` also remains slow, since [its index must be written back](pages-fence-reverts-wal-index.md).

**Test.** The script, the library's `replays::writeback_locks`, and the simulation's `replays` suite. `fences/mapped-store-replayed-in-next-critical-section` is unchanged.
The script keeps its stores on tmpfs, so it does not measure an unlock's wait for the commit of a periodic writeback on a slow disk.

**Cost.** See [that entry](../writeback-locks.md#costs).
