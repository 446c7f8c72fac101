# Replica placement by host, and by bytes

## Problem

Placement knew only stores. With three hosts of three disks each, more than 100 of the 256 groups had two replicas on one host, and some had
all three. It also balanced group counts, so [a small store overflowed](store-saturation.md#a-small-store-overflows-open) and stayed full.

## Hosts

One rule serves creation, repair and rebalancing: a replica goes where it shares a host, and then a failure domain, with the fewest
others. It needs no special case for one host or two racks.

| Question | Rejected | Chosen |
|---|---|---|
| What a host is | Resolving names: a replicated command must be deterministic. A machine id: cloned images share it | The host of the address, normalized |
| The other host's store is down or full | Doubling up at once: a reboot would cost a full copy, twice | The move waits. Only when a whole host is failed or drained do two replicas share one |
| Old clusters | Changing the effect of the old `InitializeMap`: a replayed log would give a map that disagrees with the stores | The old command keeps its effect, and the planner moves the replicas |

## Bytes

Weighting each group by its bytes plus its share of the free space would be one rule. It was rejected on paper: near a full file system the
weights follow the churn, and every move makes writers confirm their blocks again. The capacity that `df` shows also derives from group counts.

So counts stay the target, and bytes only veto and correct. Groups leave a store that is over 60% full and 5 points above what its count
predicts, and no move may create such a store. The count rule then sends small groups back. The two thresholds were not tuned.
The leader scans the ledger for the sizes, which keeps them out of the commit path and of the stored format.

## The number of groups

With 256 groups, each of 576 stores had one or two, and the capacity followed those with two. A margin of 10% for imbalance came on top: 576 stores of 14 TiB offered 60% of their third.

| Option | Why not, or why |
|---|---|
| A large fixed number | Every client of a small cluster would hold and fetch a large map |
| Rendezvous hashing without a table | Epochs, leaving stores and the stores' progress are all kept by group |
| **Double the groups until each store has at least 48 replicas** | A segment's group is its hash modulo the count, so a split copies a table entry and moves nothing. The existing balancer does the rest |

A split raises every epoch. Stores report their incomplete groups by index, so an older report would otherwise show the new half as complete, and a leaving store could be released.

The margin is now three standard deviations of a store's share of 64 MiB segments, between 2% and 10%. Each change gains by itself: for 576 stores the groups raise 60% to 89%, and the margin raises that to 97%.

These figures are from the planner alone, in `tests/placement.rs`, with 12 stores of 14 TiB on each host. One local cluster grew from 12 to 40 stores and 1,024 groups under `churn`, with no wrong answer and a clean `fsck`. No larger one has run a split.

| Stores, racks | Groups | Capacity, of the raw third | Stores that hold a replica of a repaired group |
|---|---|---|---|
| 48, 4 | 1,024 | 98.0% | 47 |
| 252, 3 | 4,096 | 97.5% | 111 |
| 576, 8 | 16,384 | 97.2% | 213 |
| 1,024, 16 | 16,384 | 98.0% | 132 |
| 576, 8, from format version 3 | 16,384 | 97.2%, after moving 8,093 of 49,152 replicas | Not counted |

A repair is thus shared by many stores, but not by all: that would take a third as many groups for each store as there are stores. After a migration, the groups that did not move still have their parent's three stores.
A dead store's replicas then go to many others, but are read from few.

Three searches were quadratic, and would have taken seconds at this size: the least overlap, which `apply` computes for each store start; the balancer's; and the group counts of `status`. Planning now also runs off the leader's async threads.
Each store still reads the whole ledger after every change of the map, which is the next limit for large clusters. It was not measured.
