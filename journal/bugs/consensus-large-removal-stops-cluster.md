# A Raft entry that was slow to transmit was resent without end

A tester (a model) found it with `consensus/large-removal-stops-cluster`. With `lease=3s` and 30 Mbit/s between the servers, the removal of one large file blocked every commit, and `status` showed health.

**Cause.** An append had a fixed timeout of 0.18 leases, after which it was sent again from its first byte. So had a snapshot chunk, with 0.36.

**Fix.** While a request keeps arriving, the receiver sends `Response::Progress`, which restarts the timeout. `monitor_commit_progress` counts it too, since the next leader would start the same transfer again.

**Test.** `entry_that_takes_many_election_timeouts_to_send_commits_in_its_term`. In five runs of the script, the longest `fsync` took 0.7 to 1.1 s. **Cost.** A leader with little bandwidth no longer steps down for a slow entry, but only for its round trips. The wire protocol changes.
