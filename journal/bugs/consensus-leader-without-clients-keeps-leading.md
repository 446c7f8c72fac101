# A leader that no client reached kept leading, and fenced every mount

A tester (a model) found it: in `consensus/leader-without-clients-keeps-leading`, `fsync` blocked for 195 s and then failed.

**Cause.** No rule for stepping down considered the clients.

**Fix.** A client that finds no leader tells a server that it reaches which ones it does not. If the leader is among them, it passes the leadership to that server.
For a minority of the clients it does so at doubling intervals, since there may be no server that all reach.

Relaying the session through a follower was rejected: the lock shard, the cluster map and the merge tasks are on the leader too.

**Test.** `clients_that_reach_only_followers_commit_within_a_lease`. The script's `fsync` returned after 12.8 s, in one run.
**Cost.** One client with a broken link can cause a failover.
