# A leader that could not replicate entries kept leading

A tester (a model) found it: in `consensus/leader-without-commits-keeps-leading` the followers drop the leader's large packets, and nothing committed for 80 s.

**Cause.** Heartbeats are small and have their own connections, and only their failure ended a term.

**Fix.** A leader that has entries and makes no progress for two election timeouts ends its term and suspends its heartbeats, if the others are a quorum. A transfer
would wait for the entries that cannot be sent.

The first version failed `slow_disks_cause_no_election`. The leader now asks the followers first, and stays if one has received an entry and is only waiting for its disk.

**Test.** The script. **Cost.** None in normal operation.
