# A retry lock that stayed held delayed each rename, and two tests had been weakened

A model that reread the changed tests found them.

`renames_finish_after_the_holder_of_the_retry_lock_or_the_leader_dies` had lost its one-way partition from the leader, since [such a client is no longer fenced](consensus-new-leader-fences-partitioned-mount.md).
In its original form it failed: five renames did not finish in five leases.

**Cause.** `accept_remote_moves` deferred every move for two leases, although the lock excludes nothing after the first.

**Fix.** A retry lock during which a move was accepted out of order defers no further one. The test has its original partition again, and the other form is a second test. **Cost.** None.

`idle_client_sends_nothing_to_the_shards` had grown from 20 batches to 26 for [the probes of stores](operator-status-misses-client-without-store.md). It now also requires that the leader and the shards together receive exactly 20 messages.
