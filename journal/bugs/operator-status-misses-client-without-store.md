# `status` did not show a client that could not reach one store

K40, shown by `operator/status-misses-client-without-store`. If another store then stopped, that client could not commit.

**Cause.** The only sign was `MISSES WRITES`, which needs writes for over a lease.

**Fix.** A client probes every store once in each lease, and reports the failures. The leader lists a report in `store_partitions` and `problems` if the store was available when it arrived, and still is 0.8 leases later.
So a store's restart blames no client. `healthy` keeps its documented definition.

**Tests.** The script, and `status_names_an_idle_client_only_while_it_alone_cannot_reach_a_store`.

**Cost.** An idle client keeps a connection to every store, and sends each one empty read in a lease, or two while one fails. `idle_client_sends_nothing_to_the_shards` counts them.
