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
