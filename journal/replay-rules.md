# Rules for what a replay misses

A model wrote this entry and the code. It follows [the replay](replay.md) and [unseen replays](unseen-replays.md).

## Problem

Testers (models) found 19 bugs of the replay, and the simulation had found none: it had no mapping, no test of a lock, and no reader during a replay. They have three causes.

| Cause | Rule |
|---|---|
| A program learns or signals something that the log lacks | It is in the log, or the log is committed first. Unlocks, lock tests and conflicts do the latter, with the mapped pages written back |
| A replay differs from a slow client | A missed change gets the current time, a `writev` keeps its lock, and a new quota id needs credit |
| The client stops tracking something, and assumes a conflict | Calls wait instead, or the answer is compared again. No unknown is ignored |

## Stores through mappings

A store has no position in the log, so an earlier removal may rest on it.

| Option | Result |
|---|---|
| Write back a uid's mapped files before each removal | Not built. It costs a thread and a `sync_file_range` for each removal, and covers no overwrite |
| Keep the stores once a removal has been repeated | Unsound: a store can itself overwrite data after a changed answer |
| Run all records in one operation, and discard it | Not built. It needs every lock at once, and restarts at each miss |
| **Derive from the log what the items must be now, and compare that first** | In use, and only if a store is uncommitted |

The mount tells the client whether a file has a waiting writeback, has pages that a mapping can modify, or has neither. An idle mapping, which caused five of the needless drops, now has no effect on a replay.

## Times

| Option | Result |
|---|---|
| A last operation that advances the times | Not built. A commit during the replay, and then a crash, would leave the old time |
| Advance every time | Not built. `tar` on the fenced node would report files that nobody else has used as changed |
| Advance the time in the repeated write, if another client has had the lock of that inode or of its new name | Built first. It [reordered times](bugs/fences-replay-reorders-file-times.md) |
| **The same, and the time of every later change of a file's mtime** | In use. Later comparisons treat the written value as the logged one |

A shard answers for a list of locks together. The client repeats a negative question in 16 parts, so no message changed.

## What remains

- The prediction is not atomic with the replay. An answer that another node changes during the replay can still discard stores after a removal, as a crash can.
- A replay releases a mapped file's lock on request, since two replays could otherwise wait for each other. A reader can then miss a store after a removal has been repeated.
- An ordinary user's lost lock leaves other uids' modified pages valid [unless its next holder may have missed them](bugs/fences-mapped-store-of-other-uid-enters-critical-section.md), and refuses those uids only if they lose a change.
- Beside an uncommitted store, more than 262,144 distinct earlier answers still count as changed. Reads cannot wait for the writeback round, which needs lookups itself.
- An answer has no uid, since one user's program can pass it to another's. So an outdated one refuses every uid that had an uncommitted change.
- A [path walk](bugs/fences-path-walk-makes-sibling-mkdir-drop-changes.md) and an [unread open file](bugs/fences-unread-open-file-refuses-uid.md) still count as answers.
- A client that renames directories during [its own project walk](replay-and-projects.md) can still lose that replay. No command does that, and no fix was tried.
- Answers before the first uncommitted change are not compared. After `cp in out; sync out; rm in`, a scheduler that finds `in` and removes `out` loses both files. That is no defect of the replay: on any file system, it can look between the `sync` and the `rm`.

## Does the simulation find the bugs?

The new `replays` suite ran with one fix disabled at a time, from seed 0 on. A seed has ten episodes.

| Disabled | First failing seed |
|---|---|
| The writeback before an unlock | 4 |
| The commit before a lock test | 0 |
| A lost lock stops other uids | 9 |
| The prediction | 0 |
| A destructive change ends the exemption of created files | 1 |
| The order of an intent record's log; the read of an xattr; pages that outlast a second fence | 0 for each |
| A new comparison after a mapped file was released | 6 |
| An unlock counts when it is sent; a replay resumes cleanly after a partial commit | None of 15 |

The first of those two has a scenario. Library tests failed likewise without the pin of a `writev`, the advanced times, the early refusal for lost pages, and the commit before a conflict.

## Costs

These preceded the [writeback locks](writeback-locks.md).
An unlock writes back each mapped file from a new thread, and commits its pages. SQLite in WAL mode maps its index and unlocks in every statement, so it pays the most.
These are medians of 200 statements in three alternating runs, on one mount in the dev profile. The host had a load of about 130 on 32 cores, which slows the start of a thread.

| Statement | Without the writeback, ms | With it, ms |
|---|---|---|
| `SELECT` | 0.86, 0.17, 0.16 | 4.99, 3.93, 4.56 |
| `INSERT` | 5.25, 7.63, 7.22 | 25.0, 29.1, 44.5 |

The kernel reports no store, so the mount cannot skip a clean file. Skipping the release of a shared lock would be unsound, since a cleaner can take the exclusive one to exclude writers. A mount without a mapped file pays nothing.
A replay's further questions to the shards, and its prediction, are unmeasured.
