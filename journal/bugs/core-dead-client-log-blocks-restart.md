# After a power failure, two missing stores stopped all service

It was a known issue without a test. A tester (a model) reproduced it with `core/dead-client-log-blocks-restart`. On 600 mounts, four dead clients' logs kept every mount from starting.

**Cause.** A new leader grants no lock until each dead client is fenced, and that needs its intent log. The one store that is left has restarted, so it may have an old disk, and its answer alone does not count.

**Fix, in part.** `logmerge stores confirm-disks`, which `status` names, states that the running stores have their current disks. An append succeeds only at all three stores, so one such store has every synced change.

| Choice | Why |
|---|---|
| A command of its own. A drain does not count as an empty answer | A drain is routine, may have started before the power failure, and says nothing about the third disk. It would drop synced changes that a stopped store still has, without anyone having decided so. It is also refused on a full cluster |
| It covers only the starts up to the current map epoch | The operator cannot vouch for a later one |
| A store that started without blocks, or cannot read one of the segment's, still does not suffice | A replaced disk is the likeliest mistake. An old copy cannot be detected |
| The ordinary seal is tried first | A wrong confirmation then affects only the logs that have no other answer |
| It is in the leader's memory | After a failover `status` names the command again |

**Open.** Without the command the wait remains, so the script is an expected failure. Confining the wait to the dead client's keys was examined again by reading, and not built.
The bound would have to be replicated before each grant, and cover the client's records, open files and used directories; [dead-clients.md](../dead-clients.md) has the five designs and their obstacles.
Nor can a store prove that its disk is current: an append is acknowledged by the three stores alone, so no other node knows how many there were.

**Tests.** `core/confirmed-disks-end-wait-for-intent-logs`, which also reads each mount's last synced file; `one_restarted_store_suffices_only_after_its_disk_is_confirmed` and `empty_disk_cannot_be_confirmed`.
**Cost.** A request and a field of the seal, both in version 6. So the command is refused until the upgrade is finalized.
