# A new limit left the credit of an uncounted owner

A tester (a model) found it with `limits/late-limit-keeps-credit-of-recount`. After the usage table had overflowed, a busy user with 500 inodes made 59 to 71 more after `quota set` had returned with a limit of 400.

**Cause.** The limit was announced while the owner was uncounted, so its client got credit, and the recount recalled none. A full recount that raised an id's usage had the same gap.

**Fix.** After any recount, the leader's quota table revokes the credit of each id that it no longer fits. The table does that itself, since only it knows of the grants that are still being replicated.
`quota set` sends an empty change after the count of its owner, which returns when every client has answered. Repeating the real change could undo another administrator's.

**Tests.** The scenario, and `recount_revokes_the_credit_that_no_longer_fits` for a full recount.

**Cost.** One more request for each `quota set`, and a second revocation if the usage was unknown.

**Not changed.** A new leader does not check the credit that it inherits, because a dead holder would then delay grants after each failover. So a failover between a full recount and its revocation leaves one grant on each node.
