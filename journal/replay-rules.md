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
| **Advance the time in the repeated write, if another client has had the lock of that inode or of its new name** | In use. Later comparisons treat the written value as the logged one |

A shard answers for a list of locks together. The client repeats a negative question in 16 parts, so no message changed.

## What remains

- The prediction is not atomic with the replay. An answer that another node changes during the replay can still discard stores after a removal, as a crash can.
- A replay releases a mapped file's lock on request, since two replays could otherwise wait for each other. A reader can then miss a store after a removal has been repeated.
- An ordinary user's lost lock leaves other uids' modified pages valid, which `clients/replay-keeps-other-users-pages` requires, and refuses those uids only if they lose a change.
- Beside an uncommitted store, more than 262,144 distinct earlier answers still count as changed. Reads cannot wait for the writeback round, which needs lookups itself.
- Answers before the first uncommitted change are not compared. After `cp in out; sync out; rm in`, a scheduler that finds `in` and removes `out` loses both files. That is no defect of the replay: on any file system, it can look between the `sync` and the `rm`.

## Costs

Not measured yet.
