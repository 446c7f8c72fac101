# A new leader granted space that a client still held as credit

A model found it by reading. Credit is not replicated, and a client reports its own when it reconnects. Until then the leader gave that space to others, so an admitted transaction could find the stores full.

**Fix.** Each client that has not reported counts with 12 times the leader's `dirty_limit`. A request that does not fit then waits for the reports or fences. This is an estimate: a client with a larger `dirty_limit` can hold more.

**Rejected.** Granting nothing until all have reported: a dead client would delay every writer of an empty file system.

**Test.** `new_leader_does_not_grant_the_space_of_a_client_that_has_not_reconnected`.
**Cost.** After a failover, with less than 384 MiB free for each dead client, changes that need credit wait up to 1.1 leases.
