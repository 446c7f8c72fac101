# A new leader did not contact stores that had moved

A tester (a model) found it with `operator/moved-stores-block-commits-after-failover`, in [the protection from a restored copy](operator-rollback-of-copy-stops-original-cluster.md). Two stores had new
addresses and could not connect to the new leader, and every `fsync` hung.

**Cause.** The leader compared the cluster map with the configuration of its own start. **Fix.** It uses the file that it reads once in a lease. **Test.** The script. **Cost.** None.

**Open** if the servers' file lacks the addresses: `operator/unlisted-stores-block-commits-after-failover`, an expected failure. That leader cannot tell itself from a restored copy.
The protection is kept, since it needs no network fault to matter, and the original's stores otherwise advise emptying their disks.
