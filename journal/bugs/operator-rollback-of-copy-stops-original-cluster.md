# A backup that was restored on other machines stopped the running cluster

A tester (a model) found it with `operator/rollback-of-copy-stops-original-cluster` and `operator/start-of-copy-stops-original-cluster`. A copy of all disks, with the same credentials and only its own
addresses in `cluster.toml`, made the original's servers wait for a rollback, or its stores exit.

**Cause.** The copy's leader sent its generation and its records to the stores at the addresses in the restored cluster map, which are the original's.

**Fix.** `is_store_address_unconfirmed`: the leader uses an address of the map only if `cluster.toml` has it too, or that store has reported it.
A first version trusted the stores that the file does not list, which another tester (a model) showed with `operator/restored-copy-stops-original-through-added-store`.
Rejected: a store that refuses servers by their address, since each node may reach a server at another one.

**Tests.** The scripts. **Cost.** A store that cannot connect to a new leader, and that this leader's configuration lacks, is no witness and learns of no new generation.
