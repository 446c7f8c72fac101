# A backup that was restored on other machines stopped the running cluster

A tester (a model) found it with `operator/rollback-of-copy-stops-original-cluster` and `operator/start-of-copy-stops-original-cluster`. A copy of all disks, with the same credentials and only its own
addresses in `cluster.toml`, made the original's servers wait for a rollback, or its stores exit.

**Cause.** The copy's leader sent its generation and its records to the stores at the addresses in the restored cluster map, which are the original's.

**Fix.** `is_store_address_unconfirmed`: if `cluster.toml` has another address for a store, the leader uses the map's only after that store has reported it.
Rejected: a store that refuses servers by their address, since each node may reach a server at another one.

**Tests.** The scripts. **Cost.** If a store has moved, a leader still has the old address in its configuration, and the store cannot connect to it, that store is no witness.
