# Checking snapshots

A model that had not written the [mechanism](snapshots.md) wrote these checks. It had read that code. All runs are of debug builds on one busy 32-core host.

## The promises

| Promise | Check |
|---|---|
| A snapshot has every call that returned before `create` started, except on the clients that it names | Its objects join the history as reads that last as long as the creation. Series of steps check the names |
| It has no call that started after `create` returned | The same two |
| It is one cut | Each series is in one of its states, and a step implies the other client's step that its thread had read. `fsck --snapshot` is clean |
| It never changes | Each read, through an empty cache, equals the first |
| Usage and retained bytes are exact | `fsck`, during the faults and before each last deletion |
| A full file system with snapshots can be emptied, and all space returns | The end of each seed |

The first design had only the series. Putting a snapshot's reads into the existing history took one adapter of 50 lines, and brought the contended names, the rules for fences and the real mounts with it.
The history cannot tell whether `create` has named a client, and checks each object alone, so the series stayed.

## Results

| Run | Snapshots checked | Failures |
|---|---|---|
| Seeds 0 to 299, before the suite filled the main tree | 2,437 | None |
| Seeds 300 to 699 | 2,931 | Seed 524, below |
| `faults run --snapshots`, seeds 1 to 3, with 12, 50 and 50 faults | 85 | None |

No snapshot was wrong. A seed takes about 8 CPU-seconds. The first 300 seeds never refused a creation, which only the counts showed: the main tree was smaller than admission's headroom for items.
With 1.2 MB of symlinks in some seeds, the next 400 had 454 refusals, and 153 ended by filling the stores.

**Seed 524** has an `ENOSPC` that the history's check rejects. The stores were full, and the leader had refused that client 11 ms earlier. The check lets one refusal explain one failure of a thread, and this was the second.
A client repeats a recent refusal by itself while an invalidation runs (`space_refusal_window`), which fits the log but was not confirmed. The check was left as strict as it was.

Two failures were the suite's own:

- A `sync` reported a loss from an earlier series, once, as it should. A series now takes that report first.
- With a 1 KiB merge window, the symlinks took 400 simulated seconds to merge, and the hard limit of 12 trees then stalled calls or timed seeds out (10, 308, 352). Such seeds now get no symlinks.

The harness option is not in CI. It has run only three times, and never in ten copies at once.

## Planted bugs

Each was switched on in a build that was not committed, on seeds 0 to 11 of the first version of the suite.

| Bug | Failing seeds | Found by |
|---|---|---|
| A client answers the leader before its commit is durable | 12 | Series in 11, the history in one |
| `create` names no client | 4 | Series |
| A round crosses the cut | 8 | Series, reads and `fsck` |
| A deletion frees the blocks of the previous snapshot | 11 | Reads and `fsck` |
| A deletion frees no data block | 12 | `fsck` |
| A birth record covers its whole segment | 12 | Reads and `fsck` |
| The cut ignores open intent logs | 0, and 1 of 60 more | `fsck --snapshot`: an entry without its inode |
| No space is reserved for a snapshot's tree | **0** | Not found |

Every client has just committed when the cut is made, so the window of the intent bug is a few milliseconds. The last bug needs a main tree above the merge reserve, about 15 MB here, and no seed has one.
So those two rest on the named tests of `logmerge-testkit/tests/snapshots.rs`.

## `fsck`

| Option | Why not |
|---|---|
| Scan each snapshot like the file system | 24 hourly snapshots would take 25 times as long. It remains as `--snapshot NAME` |
| Skip every block that has been visited | A leaf's items depend on the delta in its parent. It also gives neither each snapshot's bytes nor its damage |
| **Differences of consecutive trees, in both directions** | Chosen. A snapshot's retained bytes and damaged blocks are its successor's, minus one difference, plus the other |

A subtree that a snapshot shares with the main tree is not always checked by the scan: a log tree may supersede a chunk in it, whose data block is then retained. The scan therefore records those keys, and the keys of damage,
and the walk descends to them. A test counts the stores' reads: a snapshot that equals the main tree adds none, and six that differ by one file each add less than half. It was not measured at size.

A pending snapshot has no root, so its blocks are not checked. Unreferenced retained blocks are not reported while a snapshot is pending, damaged or being reclaimed. Each merged snapshot's own total is still compared.

## Repairs

Retained blocks stay live in the ledger, so store repair, scrubbing, drains and compaction needed no change. Each has a test, as have a rollback and a restore.

- **A discard damaged a pending snapshot silently.** It was merged without the lost items, and all its blocks were intact. The state now marks it, and `fsck` and `snapshot list` say so.
- A lost node of a snapshot is not an `UnreadableNode`. That kind suppresses the checks for leaks and links, and `discard-lost-metadata` would have tried to discard the node at each run.
- A lost block that only a snapshot has keeps the cluster unhealthy, and fails `merge wait`, until that snapshot is deleted.
- A rollback can bring a deleted snapshot back without its blocks. `snapshot list` shows it as ready, and `fsck` as damaged.
