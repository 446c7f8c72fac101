# Snapshots

## The problem

Nothing recovered an `rm -rf`. The main tree is copy-on-write, but its root alone is no snapshot: the latest changes are in log trees, client memory and intent logs, and a commit frees data blocks
that the main tree still references. [Snapshots](../docs/internals/snapshots.md) has the design that was built. The options below were compared by reasoning, unless they have figures.

## When a snapshot can be read

| Option | Outcome |
|---|---|
| Keep the cut's log trees and the main root of that time | Creation would retain the whole backlog, each read would need the log index of that time, and a diff would compare forests |
| Serve a pending snapshot from the current main root and the log trees up to its cut | Correct, since no round crosses the cut. But the reader needs a second path, with views that expire, for a few seconds of each snapshot's life |
| **Readable once its cut has retired** | Chosen. A reader needs one root, and can cache without limit. While merging is paused or behind, a snapshot is safe but cannot be read |

## The age of a block

Data segments stay open across snapshots, so a segment id does not give a block's age.

| Option | Outcome |
|---|---|
| Seal every segment at a snapshot | Every commit in flight is refused, and writes its data again |
| Each snapshot records the published count of every open segment | 600 clients have 10,000 to 20,000 open segments, most of them unused, and each of up to 1,024 snapshots would keep that table |
| Each snapshot keeps a clone of the ledger | Free in memory, since the ledger is persistent. But the Raft checkpoint would encode every clone whole |
| **A publication records the newest snapshot, if the segment's last record has an older one** | Chosen. A creation writes nothing, and a cluster without snapshots has no record. Tree nodes use the same rule, so merge attempts that were opened ahead need no care |

## Dead lists

ZFS keeps one entry for each block. Here an entry is a bitmap and a length for one segment and one range of snapshots. The ledger does not know the length of a single block, so an entry must never be split: that is why
its key has the oldest holder too.

A first idea was never to move entries, and to free one when its range has no snapshot left. With one permanent snapshot and one a minute, a segment would then gain an entry for each minute in which it loses a block.
Passing entries to the predecessor joins them.

Retained blocks stay live in the ledger. So no store, repair or scrub code changed. In exchange, each check that a freed block is live must now exclude the retained ones.

## The commits before the cut

`RevokeCredit` already makes a client commit, but it has no answer, and every client would have to ask for credit again. A request with an answer costs one message each way.

A client can commit a change that depends on another client's unpublished intent record, so the cut needs a moment without open logs, as `fsck` does. `fsck` refuses openings meanwhile, after which a client uses commits for a second.
A snapshot delays the opening instead. The logs close only after every client has answered, so a dead client does not take them from the others for 11 s.

A client that renews its lease gets no deadline, unless it is cut off from the stores. A fence of a merely slow client, each minute, would risk its changes to protect them.

## The reserve

The design reserved the bytes that the newest snapshot shares. That is too little while a snapshot is pending: the rounds before its cut can rewrite all that the previous one shares, and those after it a whole tree again.
So each pending snapshot reserves its own tree. The 41 bytes that each block takes beyond its length count too, which needs a total of the main tree's blocks; the upgrade to version 5 computes it.

A schedule deletes its oldest snapshot only after it has created the next. So on a full file system it deletes nothing, and the space of removed files returns only when an administrator deletes snapshots.
Expiry by age would return it, but would also delete the last snapshots exactly when no new one can be made.

## Measurements

The first two are single runs of temporary tests, in the optimized development profile, on a host with a load of 130 to 220 on 32 cores. So they are CPU time and virtual time.

**The state.** One ledger got 40,000 data blocks for each second of 16 minutes, in 600 segments a minute. Each block was freed at a random time in the next few minutes, which is the worst case for the bitmaps.
There was a snapshot each minute, and ten were kept. Files with inline data add nothing to a dead list but their leaves.

| | No snapshots | Snapshots |
|---|---|---|
| Retained blocks | 0 | 24.0 million |
| Encoded ledger after 13 and 16 minutes | 4.3 and 4.3 MB | 53.0 and 53.0 MB: 2 bytes for each retained block |
| Check and free of one block | 0.30 µs | 1.23 µs at first; 0.60 µs once the check no longer joined the segment's bitmaps |
| Longest creation | | 67 µs; 51 µs with a million more segments |
| Longest reclaim of 256 segments | | 26 to 29 ms, so a command now takes 64 |

**A workload like `churn`.** Eight library clients on the simulated cluster, with 1 to 2 ms of latency, created, renamed, shared and removed 1 KiB files in a closed loop for 190 s. The simulation charges no CPU time, so this shows
only the waits that a snapshot adds. `scripts/measure-quotas BINARY snapshots` measures real mounts.

| Snapshots | Files | Merge rounds | Commits | Session messages |
|---|---|---|---|---|
| None | 353,352 | 19 | 2,084 | 189,724 |
| Each minute | 353,352 | 19 | 2,075 | 189,867 |
| Each 10 s | 353,075 | 21 | 2,341 | 190,855 |

**Real mounts.** That script, with six mounts of a development build, in the order below. Other work raised the load from 45 to 87 meanwhile, so these runs cannot resolve 5%.

| Mode | `snapshots` | `on` | `on` | `snapshots` | `snapshots` | `on` |
|---|---|---|---|---|---|---|
| Files/s | 2,469 | 1,867 | 1,649 | 1,555 | 1,628 | 1,532 |
| Longest call, ms | 57 | 60 | 58 | 302 | 56 | 79 |

[Performance](../docs/performance.md) has the same comparison on an idle host.

## Each rule has a test that fails without it

| Removed rule | Result |
|---|---|
| The reserve | The full file system never merges its deletes |
| No open intent log at the cut | A snapshot has a copy of a counter at 101, and its source at 100 |
| No round crosses the cut | A snapshot has later changes |
| The wait for the clients' commits | The cut precedes their commits |
| Entries pass to the predecessor | A snapshot loses blocks |
| A scheduled cut replaces the routine one | 14 rounds instead of 11 |
| The lookup of the nonce | **Passed.** The sweep of failover times never fell between the cut and its answer. A test now repeats a request at the next leader |

One expectation was wrong: that a file system which refuses writes also refuses a snapshot. If the newest snapshot shares nearly the whole tree and everything is merged, the next needs almost no further reserve.
