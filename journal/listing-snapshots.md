# Listing a directory under hundreds of writers

`shared-directory` had never run on more than 40 mounts. With its listing added to the cost test, 600 simulated clients at 10,000 creates/s did not finish one listing in
the 14 s that remained of the run, and a create took 234 ms on average. There were three causes.

1. The lister pinned its lock while it read every unmerged name and delete marker, from one or two log trees per client.
2. It then lost the lock, so the next `READDIR` of 128 names revoked every writer and opened every tree again.
3. The trees' keys interleave, and each tree read its next leaf only when the merge reached it: one store round trip after another.

`CLIENT_COUNT=N DURATION_FACTOR=2 cargo test --release -p logmerge-fs --test costs shared -- --nocapture`, in simulated milliseconds:

| | Clients | Listing | Create, mean / p99 / max |
|---|---|---|---|
| Before | 200 | 4,599 | 85 / 1,483 / 1,728 |
| A snapshot, whose names the open directory keeps (1 and 2) | 200 | 1,664 | 4.8 / 8 / 32 |
| All trees read their next leaf together (3) | 200 | 77 | 4.8 / 5 / 34 |
| Before | 600 | Unfinished | 234 / 2,246 / 2,486 |
| Both, and the changes of [first-lookup.md](first-lookup.md) | 600 | 209 | 5.2 / 13 / 56 |

The design had proposed to ask the writers to commit, and to read a view without any lock. That sends as many messages as revoking them, and is not
linearizable: it can show a later create and miss an earlier one. Taking the lock for one moment needs no new message.

Simulated CPU is free. The lister's time to decode several hundred thousand items, and the leader's for 600 releases of the whole directory, are not in these figures.
Those releases later stalled the leader ([lock-partitions.md](lock-partitions.md)).

## One lock for each stream

A snapshot had at most 8,192 names, and each further one took the lock again. A listing of 100,000 names thus made every writer commit 13 times. Keeping the first view
does not work, because merges free its blocks within seconds. But `readdir` promises only the names that do not change during the listing, and after the first lock those are in every
later view or among the lister's own uncommitted changes. So the stream continues without the lock.

`scripts/measure-independence BINARY --scenarios listers`, creates a second of 4,000 offered, on a host with a load average of 30 to 100:

| Listers | 5523b82 | 8b0c5dd |
|---|---|---|
| 0 | 3,561 | 3,964 |
| 4 | 1,493 | 3,545 |
| 16 | 212 | 2,001 |

Three runs of 45b9394 on a virtual machine whose host took most of its CPU time gave 4,000, 1,129 and 4,000 with 4 listers, and 706, 614 and 2,777 with 16. The last run lost the least CPU time.
