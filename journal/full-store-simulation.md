# Simulating a full file system with snapshots

The `snapshots` suite [missed a removed reserve](audit-snapshots.md#planted-bugs), since its trees are smaller than the delete reserve. The scenario `full_stores` has a tree of 12 MiB on 65 MiB, and ten seeds of random steps.

Three bugs were planted in builds that were not committed. The table gives the first failing seed.

| Version of the scenario | No snapshot reserve | A deleted pending snapshot drops the reserve | Rewrites on delete credit |
|---|---|---|---|
| A tree of 6 MiB, and then of 12 MiB; used space must leave 16 MiB | None | None | None |
| Small parents. With the default ones, the merge reserve was about 23 MiB and not 16 | None | None | None |
| Large files are removed in a step of their own, and only old ones shrink. The space that newer files freed had hidden the growth | 3 | 6 | None |
| The nodes that snapshots share count as used. The unspent reserve had hidden the rewrites | 0 | 6 | 0 |

Not done: seeds of the `snapshots` suite with a merge window of 1 KiB still get no large tree. The scenario has one client and no faults.
