# Merge rounds: what is replicated, and how a splice is built

## The plan is not in Raft

A round of 3,000 trees and 2,000 tasks has up to 6 million (task, input) pairs. Estimated sizes:

| Option | In Raft | After a leader change |
|---|---|---|
| Tasks with their input roots | about 150 MB | Resume |
| Task ranges and each result | 100 KB, plus about 40 bytes for each output leaf | Resume |
| Only open attempt ids and spliced ranges | two keys for each spliced parent | Redo unspliced work |

We built the third. A completion needs no Raft commit, and attempt ids are opened up to 64 at a time, so most assignments need none
either. The leader keeps each task's inputs as a bitmap. A leader change, a task that keeps failing and a refused splice share one
recovery path: close every attempt, subtract the spliced ranges from the inputs, plan again. The cost is redone work. It is largest when
one parent has all the input, as with an empty main tree, since nothing is spliced until all its tasks are done. For the same reason a
store restart redoes the finished tasks of that parent.

## The splice works on a flat frontier

A recursive splice has to return underfull nodes to its caller, and cannot join nodes with different parents. We hold the tree as a flat
list of subtrees of mixed levels, and have two operations: expand an entry, which frees its block, and pack a run into parents. Splits,
joins, and root growth and shrinkage need no separate code.

A parent with tasks outstanding cannot be joined, so a run between two such parents stays underfull. A list of those would be lost at a
leader change. Each splice looks at its neighbors instead, and reads one only if its block is short enough to be underfull. Workers
cannot join leaves across task bounds, so the splice does that too. After each round no parent but the root is below a quarter full,
and no leaf below a quarter fits into the sibling next to it.

## What went wrong

- **The first planner lost items.** It found a node's children with the readers' overlap query, which returns nothing for a range below
  the tree's first key. That input got no task, and the round would have retired it. The model test failed at seed 5. Since any planner
  defect has this result, tasks now report how many items they consumed, and the state machine refuses to retire unless the sum equals
  the inputs' item counts. A second check compares the change in live bytes with the change in tree bytes at each splice.
- **Key ranges are coarser than we assumed.** The log index knows a name only by fingerprint, so one change in a directory gives a task
  to each parent of that directory, and a changed inode also gives its data range one. Such a task writes nothing, but the splice
  rewrote its parent. It now keeps a parent whose leaves are unchanged. The empty tasks remain.

## A cut larger than the free space

A round frees its trees only when it retires, so their main tree copy must fit beside them. Admission sets that space aside, but a loss of
capacity takes it away, and a cut could be as large as the backlog. The round then failed forever.

| Option | Outcome |
|---|---|
| Merge a subset of the cut's trees | Rejected. Trees that were active together hold older and newer versions than each other. If one retires first, an older version in another hides the main tree's (P2), or outlives a dropped delete marker (I3). It would have passed the 95% scenario, whose trees have one commit each |
| Free the log leaves of spliced ranges | Rejected. It contradicts I8, and every view, `fsck` and the event checker would need a lower bound for each tree |
| Cut after the commit that reaches a quarter of the reserve | Built first. It passed the one-cut scenario, but not the new `interleaved_backlog_of_five_times_the_free_space_is_merged`: two commits just below the limit made a cut of twice the limit |
| **Cut before the commit that would exceed it, and limit a client's item credit to it** | Chosen. Both tests failed before the change and pass with it |

The commit that causes such a cut is refused and rewritten, like any that races a cut. The cut starts no round: on the default 16 GiB
stores the limit is about 320 MB, a few seconds of peak load, and earlier rounds would merge files that are about to be deleted.

## Time on the apply path

Commit 2b4a75f logs the duration of each command with `LOGMERGE_EXPERIMENT=apply_times`. In the six large runs of
[merge-trade-offs.md](merge-trade-offs.md), one of them with `leaf_delta_edits=0 --share 0.004`, we expected the splice to be the longest.
Its median was 0.2 ms. Retiring 3,000 trees in one command took 3.9 to 11.3 ms on the slowest server, about as long as a commit.

A complete round now retires its cuts oldest first, in up to eight commands. The trees that remain are the newest, so a view still finds
the newest version of a key or falls through to the main tree. In a `drain` at 4,000 files/s on a loaded host, the longest retirement
command fell from 4.4 to 1.5 ms. One cut is never divided, so a cut of thousands of trees still takes 1 to 2 µs for each.

Splices and sweeps were left alone. Their maxima, near 10 ms, were on saturated processors; we did not separate preemption from work.

## Sequences in the main tree

Main tree items have sequence 0, except directory times; `rewriter.rs` has the argument. The saving was not measured.

## Not built

- Splicing the finished tasks of one large parent early.
- Rewriting the few live leaves of old segments. Each attempt has its own segment, so the ledger can approach one record for each leaf.
