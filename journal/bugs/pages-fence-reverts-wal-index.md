# After a fence, SQLite in WAL mode overwrote synced transactions

A tester (a model) found it with `pages/fence-reverts-wal-index`, as a regression from [writeback locks](../writeback-locks.md). Three of five acknowledged rows were lost, with no error.

**Cause.** SQLite syncs a frame, stores its number into the mapped index, and unlocks. That unlock saw no uncommitted change, and deferred the store. A replay then discarded it, since an input had changed.
The idle connection kept its lock, so a new one trusted the old index, and overwrote the frames.

**Fix.** There are two parts:

- An unlock writes back its uid's mappings if the node has committed a change under that lock, other than a writeback. The index is thus durable when `COMMIT` returns.
- A fence can still fall between the sync and that unlock. So a new `O_RDWR` handle fails while a handle is open that has been used for locks and has lost stores in a fence, as it did after [a failed writeback](clients-failed-connection-keeps-old-wal-index.md).

| Option | Result |
|---|---|
| Only the second part, as the tester proposed | Not built alone. It guards one node, and the script also lost the rows with its new connection on the other node |
| Write back if the uid has changed anything since the last writeback | Not built. A reader's unlock between the writer's sync and its store would count as that writeback |
| Always write back the locked file | Not built. It slows `SELECT` too, and misses a separate lock file |

**What remains.** After a fence between the sync and the unlock, a new connection on another node can trust the old index. WAL mode is supported only on one node.

**Test.** The script, `unlock_commits_the_stores_that_follow_a_change_synced_under_its_lock` and `new_page_writer_fails_while_a_handle_with_locks_and_discarded_stores_is_open`.

**Cost.** `INSERT` loses its gain from writeback locks. Calls a second, in three alternating runs of 1.5 s with the test profile, on a 32-core host with a load of about 120:

| SQLite in WAL mode | Before | After |
|---|---|---|
| `INSERT` | 230, 259, 218 | 58, 36, 48 |
| `SELECT` | 3,528, 4,085, 4,008 | 3,240, 2,762, 4,678 |
