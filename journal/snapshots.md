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
