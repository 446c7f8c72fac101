# A failover shortened the protection of a fenced node's removed files

It was a known issue without a test. A tester (a model) wrote `fences/failover-loses-fenced-nodes-removed-file`. A reviewer (a model) saw that the protection ended at once if no client was registered at the failover.

**Cause.** Only the leader's memory had the fenced clients for which sweeps paused.

**Fix.** Their [holdings](../fenced-holdings.md) are replicated.

**Tests.** The script, and `orphan_of_a_fenced_client_survives_a_failover_without_registered_clients`. **Cost.** A round trip to the shards and a Raft entry before each fence.
