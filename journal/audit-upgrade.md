# Audit of the upgrade to format version 4

The tester, a model, wrote none of the code. It ran dev builds of a76e1342, and of 1720b665 for five runs, against the three released builds. Everything ran on real processes and mounts, on one 32-core host with a load average of 60 to 170, and with leases of 2 to 10 s.

Four writers on two mounts replaced and removed files, and recorded each synced version outside the cluster. Nearly all runs with writers ended with a comparison of every file, `fsck --read-data`, and a search of all logs for a digest mismatch or a panic.
The comparison reported one byte that was appended on purpose. No mismatch was induced to check the search.

## Findings

No run lost a synced file, returned wrong contents or had a digest mismatch.

| | Finding | State |
|---|---|---|
| 1 | During the block verification, `status` said both to replace no disk and to replace a lost one. It also advised checking the disk of each healthy store, which had "0 blocks to copy" | Fixed |
| 2 | The rollback steps did not mention `logmerge resume`. Writers get `EIO` until then | Fixed in the manual |
| 3 | A store that missed a restore under 0.2.0 is down during the upgrade, is drained, and returns before the drain ends. The verification has ended without it, so the move stalls, also after `stores activate` | The [recorded limit](bugs/operator-store-missed-restore-under-version-2.md). The manual and the store's log give the remedy, but `status` does not. The remedy was not run |
| 4 | `credentials status` calls a shard server a "server". After a restart of all servers in a rotation it exits 0, although mounts with the old file are cut off | Not changed. The manual forbids that restart |

## Runs

Of 83 runs, 78 passed. Two are finding 3. One could not mount 16 MiB stores under format version 1, and one lost no tree node and so had nothing to discard.
One saw `df` report no available space, without `ENOSPC`, while its writers rewrote files on stores of 128 MiB. With a light writer, eight restarts never showed less than 70% of the initial space.
Four more runs were repeated with a corrected setup: they had restored a majority of the servers, or left a store ahead of the log, and the servers refused to serve as documented.
The writers got `ENOSPC` in the four runs with random faults whose stores began at 40 MiB, and in none with 200 MiB. Those errors were not examined.

| Runs | Passed | Cases |
|---|---|---|
| Upgrade after SIGKILL under load | 11 | Each release; 1, 3 and 5 servers; stores of 16 MiB to 2 GiB; snapshots; shard servers; after failovers and store changes under the old build; never started |
| Through several releases | 6 | 1 to 2, 1 to 3, 1 to 2 to 3; 2 to 3 with and without serving. In one, 0.3.0 had lost 80 of 960 files, and the other 880 remained |
| Kills during the upgrade | 5 | Up to six in a row, just after the formation began. In two, the coordinator's disk was then emptied |
| Servers' disks | 8 | Empty, lagging, restored from before the upgrade, left out by `recover`, and after a rollback under the old build |
| Stores | 8 | Down and then started, drained or replaced; draining; lost tree nodes and their discard; a missed restore |
| Old builds | 6 | Back to the old build after starting some new nodes; mixed builds; old mounts, which are refused |
| Random faults for 70 to 150 s | 9 | 446 actions: kills, pauses, emptied disks, full restarts, shard server restarts, resizes, drains, and discards with nothing lost. Restarted nodes got differing settings. Servers installed 66 snapshots |
| Rollbacks | 3 | Two in a row, with a shard server; as the upgrade's first formation |
| `df` | 5 | With one, two or all stores stopped. It waits, and SIGINT and SIGKILL end it |
| Credential rotation | 8 | Slow, twice, forced, and with restarts of the leader, a store, a worker or all servers. A file lock survived each |
| Reads of a file that another node rewrites, appends to or truncates | 9 | 46,899 direct, cached and `sendfile` reads. None had zeros or mixed versions, within a page for the last two kinds |

The original failure's script also kept all 960 files, from format versions 1 and 2.

## Not covered

Power loss, network partitions, separate machines, release builds and older kernels. File systems above 2,500 files, so the verification's duration is unknown. Servers that had diverged under 0.3.0, which only the recorded log tests.
Stores that are added, and reads during a fence.
