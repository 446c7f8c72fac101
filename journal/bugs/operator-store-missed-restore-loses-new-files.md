# A store that missed a restore spread wrong blocks

A tester (a model) found it with `operator/store-missed-restore-loses-new-files`. Generation nonces [detect it](operator-server-missed-restore-replaces-log.md), and the servers stop.
But `recover` then offered a rollback, after which the store's old blocks would count as the new ones with the same ids.

**Fix.** A rollback is refused, with the store's id and the remedy, if a store's record is of another history and the log has served since the two diverged.
The evidence is another store's record of the same or a later generation of this log. If the foreign record has a later generation, a majority of the stores must have records of this log.
Servers on old disks never serve, so their rollback is still offered.

**Rejected.** A random skip of segment ids in each generation: ids would collide only rarely, but the skips use up the distance between two rollbacks' id floors.

A store that stays down until after a rollback [checks itself](diverged-store-admitted-after-rollback.md).

**Test.** The script, which now does what `recover` says: it confirms a rollback if one is offered. **Cost.** None.
