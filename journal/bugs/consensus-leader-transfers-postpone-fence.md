# Leadership transfers for partitioned clients postponed the fence of a dead client

A tester (a model) found it with `consensus/leader-transfers-postpone-fence`: a write waited up to 6 leases. The fix of `consensus/leader-without-clients-keeps-leading` caused it.
It allowed a transfer 1.0 leases into a term, the fence comes at 1.1, and every term restarts the leases.

**Fix.** Such a transfer waits until 1.25 leases into the term. **Test.** The script.

**Cost.** A client that could not reach a new leader from the start of its term could be fenced, until [a later fix](consensus-new-leader-fences-partitioned-mount.md).
