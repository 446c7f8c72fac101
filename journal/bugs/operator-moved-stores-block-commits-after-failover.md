# A new leader did not contact stores that had moved

A tester (a model) found it with `operator/moved-stores-block-commits-after-failover`, in [the protection from a restored copy](operator-rollback-of-copy-stops-original-cluster.md). Two stores had new
addresses and could not connect to the new leader, and every `fsync` hung.

**Cause.** The leader compared the cluster map with the configuration of its own start. **Fix.** It uses the file that it reads once in a lease. **Test.** The script. **Cost.** None.

If the servers' file lacks the addresses (`operator/unlisted-stores-block-commits-after-failover`), the leader first asks each such store for its record, which changes nothing.
A failover keeps the generation and a restored copy forms its own, so a record with the leader's generation nonce confirms the address.
After a restart of all servers the generation is new, and those stores must connect to the leader or be listed.
