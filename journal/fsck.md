# fsck on a running cluster, in bounded memory

The options below were compared on paper. `docs/merge-performance.md` has its time and memory on large trees.

## One snapshot

A merge round frees the blocks of a root within seconds, and a check of 2 billion items takes minutes.

| Option | Why not |
|---|---|
| Pause merging | The backlog reaches its limit, and commits still free data blocks |
| Retry each range under a newer root | References between ranges would be compared across different moments |
| A replicated pin | Survives a failover, but adds a command, an expiry and a second kind of liveness to the ledger |
| Stop the stores' ledger at one version | Keeps every block written during the check, and stops repairs |
| **Soft state on the leader** | Chosen. A failover restarts the check |

The leader keeps a clone of the state and adds its live blocks to what it tells the stores, so the stores have no code for
snapshots. Blocks that are written and freed during the check are dropped as usual. Admission does not count the kept blocks, so the
leader releases the snapshot when a store passes 90%. The cost: a nearly full cluster can be checked only while it is idle.

## References without a table of inodes

A link count table for a billion inodes takes gigabytes, and sorting the references needs that much temporary disk. Hash sums in
2^20 buckets take 8 MiB, and need a second scan only when something is wrong. Blocks need no hashing: the ledger's bitmaps are small
enough for an exact check. Chunks need none either, because ranges are split between inode groups.

Hash sums cannot find a directory cycle, in which every entry and parent pointer agrees. A table of parents is 800 MB for 50 million
directories. Instead the scan records only parents whose number is not below their child's, since every cycle has one, and follows
the pointers from those by point lookups.
