# An idle snapshot mount needed a leader after a rebalancing

A tester (a model) found it with `operator/idle-snapshot-mount-needs-leader-after-rebalance`. Known snapshots were unreadable in the outage for which they were needed.

**Cause.** The placement was fetched only at the start and after a failed read.

**Fix.** Every 5 s the mount fetches the placement and the servers' addresses. The last placement stays in use without a leader.

**Test.** The script.

**Cost.** Two more requests from each snapshot mount in 5 s.
