# A second recovery asked for no confirmation and lost a synced file

It was a documented limit. A tester (a model) showed with `operator/two-recoveries-lose-commits` that the recoveries could be 9 s apart.

**Cause.** A rollback only read the stores' records. A store heard of it through its own later request, which a firewall could block.

**Fix.** Over half of the stores sync the position of the rollback's first entry before it is appended, and a store that has a leader refuses. Any other log then lacks an
entry that they remember. This follows the wait of 4.4 leases, so Ctrl-C during that wait still changes nothing.

**Test.** `recovery_is_refused_after_a_rollback_whose_leader_no_store_has_reached`.
**Cost.** If the coordinator dies between the two steps, even the current directories need a confirmed `recover`.
