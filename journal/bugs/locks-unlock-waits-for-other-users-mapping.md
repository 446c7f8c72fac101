# Each unlock waits for every user's mapped pages

**Open.** A tester (a model) found it with `locks/unlock-waits-for-other-users-mapping`. It is the cost of [the rule that an unlock first writes mapped pages back](../replay-rules.md), which stays because the old behavior lost data.

| Development build against a release build of 978bb0fa, on a loaded host | Before | After |
|---|---|---|
| Locks a second on an unrelated file, beside another user's busy mapping of 4 MiB | 3,384 | 12 to 14 |
| SQLite in WAL mode, `SELECT`s a second | 3,160 to 3,535 | 168 to 239 |
| The same, `INSERT`s | 136 to 170 | 28 to 44 |

**Cause.** `sync_before_signal` writes back all files and commits, for every unlock, downgrade and test. A SQLite reader stores into its `-shm` mapping.

**Not tried.** Log the release instead, and let the replay discard unwritten stores if another node has taken or tested that lock since.
