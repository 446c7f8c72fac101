# Containing unreadable sectors and lost blocks

The audit found three cases in which damage to one sector or block stopped a store or the cluster.

## An unreadable sector at start

Recovery propagated `EIO`, although it tolerated the same bytes being corrupt. It now repeats a failed read, reads an open zone by
sector, and treats what still fails as corrupt. More than 64 failures end the start, because a disk that fails as a whole must not be
taken for an empty one. The price of an unreadable header is the store's replicas in that zone.

A 34-byte header cannot be written into an unreadable page, since the kernel reads the page first. Always writing the whole page was
the first idea. It is wrong when a zone is freed: a torn write could keep the old header and zero its first record. So the whole page
is written only after both the short write and a read have failed.

## A lost block stopped every repair

A store reported one epoch, the minimum over its segments, and one corruption flag. Options:

| Option | Result |
|---|---|
| Ignore confirmed lost blocks in the minimum | Not built: a loss is confirmed only if every peer answers, so a dead store would still stop every group |
| One epoch for each group | The damaged group would never replace a dead store, and its stores' drains would not end |
| Two epochs for each group | Chosen. Starting a move drops nothing, so it needs only what reachable peers could return. Releasing a leaving store needs every peer's answer, and no disk error on a leaving one |

Making corruption a property of one group was a wrong guess: a test released a replica while another store's whole disk was failing
and its scrubber had not reached that group. A corrupt block that a peer can return therefore still delays every release in its store's groups.

## A lost tree node stopped merging

| Option | Result |
|---|---|
| Drop the whole log tree | Not built: it loses readable commits |
| Rewrite the log tree without the node | Not built: the leader would write log segments and change the totals of cuts, and a tree cannot be empty |
| Replicate the ids of discarded nodes | Chosen. Tasks skip log nodes, and the splice's frontier removes main tree nodes |

A discarded log node exposes older extents, which its commit had freed. Deleting those items would turn a detectable loss into zeros.
They stay and read as `EIO`, and a commit's release of a dead extent is ignored in segments that existed at the discard. Block ids are
never reused, so that frees nothing else.

Pruning changes the bounds of parents, so one could have unspliced input on both sides of a spliced range, which the servers refuse.
The round therefore starts again.

Not built: a repair of the namespace (names without inodes, link counts), and a sweep of the leaked blocks.
