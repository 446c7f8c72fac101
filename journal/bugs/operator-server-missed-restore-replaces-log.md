# Nodes that missed a restore from a cold backup brought back the abandoned history

Testers (models) found three forms. A restore of every disk cannot be detected, so the cluster issues generations and ids again.

| Node that kept its state | What happened | Now |
|---|---|---|
| A server: `operator/server-missed-restore-replaces-log` | Its log became the cluster's, and the stores dropped every new block | It discards its log if the [nonce](operator-old-server-disks-undetected-after-election.md) of its generation differs from the leader's, or if a majority of the servers has the stores' latest entry and it does not |
| A running mount | It shared its client id with a new one, and they read different contents | It shows the position of its last session, and is closed if the log lacks it. Rejoining is unsafe, since inode numbers and block ids repeat |
| A store: `operator/store-missed-restore-loses-new-files` | It counted its old blocks as replicas, and its peers copied them | The servers stop serving until it is emptied. `recover` [names it and refuses a rollback](operator-store-missed-restore-loses-new-files.md) |

Emptying such a store automatically was rejected: if the other witnesses were replaced and the servers are old, it holds the only copy.

**Tests.** The first script, and `client_that_outlives_a_restore_of_every_disk_is_closed`. **Cost.** One more confirmation of the leadership when a session is reopened.
