# Cold reads of a large tree

`scan` ran at 0.55 times the speed of MooseFS, on a tree that even fitted in the caches. A cold `stat` five deep took a lock request for each of its last
names and inodes, a GETATTR for each directory whose time was not locked, and about two leaf reads.

The figures are single runs of 3 or 4 s through 24 mounts, on quiet 32-core EPYC virtual machines with Linux 6.18. Compare only within a row.
[single-host-comparison.md](single-host-comparison.md) has the longer runs.

| Change | Tree, items | Operations/s without | With | |
|---|---|---|---|---|
| Shared locks on whole inode groups | 2 million | 10,500 | 15,600 | The servers' CPU time fell 11-fold |
| Encoded nodes in the data cache, the next row and link-time optimization | 2 million | 15,600 | 26,000 | Different machines. The cache was not measured by itself; the tree's metadata now fits in it |
| The FUSE thread sends its own request | 10 million | 14,400 | 19,800 | The host disturbed this series. No gain on `churn`: 7,550 files/s without, 7,220 with |
| Not kept: one runtime thread per mount | 10 million | 19,800 | 20,000 | |

## Locks on whole groups

The risk is that hundreds of readers keep old groups locked, and each later change to one of their files revokes them all. So a client widens its
requests only after 24 consecutive shared grants whose views name no log tree, and the first revocation for a writer returns every idle part of that
group. In `read_costs.rs`, reading 500 files in 500 directories takes under 40 lock requests, and rewriting them on another client at most 2 revocations.

A group's lock includes its directories' times. A LOOKUP reply then carries complete attributes, and the GETATTR of the permission check disappears.

## Which cache

A decoded leaf takes about ten times the memory of its block. The data cache was idle during a scan, so it now also keeps the blocks of nodes.
Loading a whole directory into the item cache at its first miss was rejected on paper: the task directories, used once each, would evict the upper levels.

## Wake-ups

In a profile after the first change, waking and switching threads took a third of the busy samples, and no function of ours over 2.5%. A block read woke
one runtime thread to send the request, and another to poll the new task. `inline_poll.rs` removes both: the FUSE thread polls the connection's writer
itself, and the task is spawned only by the answer.

## Leaf readahead and restarts

One mount on 10 million items, per operation of `scan`. The counts are from its metrics; the machine was too busy for timings.

| | Store requests, first 5,500 operations | Store requests, later | FUSE requests that wait for one, later |
|---|---|---|---|
| bb8595c | 1.45 | 0.90 | 0.75 |
| c515f95 | 0.79 | 0.70 | 0.57 |

- A directory's descendants follow it in inode order. So the lookup of an inode now fetches up to four following leaves, and 16 KiB, in the same request. A lookup of
  a name does not, since its neighbours in a large shared directory are unrelated.
- The encoded cache grew from 32 to 40 MiB at the expense of the decoded one. Its estimated number of blocks assumed 128 KiB each, and now assumes 2 KiB.
- An operation loads 5.3 items, mostly from a leaf that it has just decoded, and each load restarted it. It now reads decoded nodes without a restart.

Together these raised `scan` on 24 mounts from 16,000 to 17,200 operations/s, in one run each. They were not timed separately. The larger gain, to 20,700, came from
[thread placement](fuse-thread-placement.md#why-24-callers-keep-moving).

## What remains

- An operation is 5.3 FUSE requests, and most of them wake two cores. A TTL of seconds during a scan would save about one, but would lengthen the
  [stale period after a suspend](kernel-metadata-cache.md#remaining-limits) and the longest wait of a revocation.
- `ls -l` sends a LOOKUP per name, which is 7% of the time of `scan`. READDIRPLUS replies with a TTL would save that. They were not built: each name would
  have to be tracked as an unconfirmed reply.
