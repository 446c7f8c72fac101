# One process's byte-range locks stalled every client at a failover

Two testers found it (`locks/many-range-locks-stall-cluster`, `stress/lock-report-stalls-failover`): with 170,000 locks, no client committed for 17 s.

**Cause.** A client's locks were a vector. The leader scanned it for each lock of a report, under the mutex of all sessions. Merging adjacent ranges
satisfies the scripts, but not a process that locks every second record. Each report also scanned every locked inode of the cluster.

**Fix.** `AdvisoryLockSet` orders the locks by inode, owner and offset, in the client and in the leader. The leader has an index of each client's inodes.

**Cost.** A client holds at most 262,144 separate ranges. A lock, or an unlock that splits a range, fails with `ENOLCK` above that, as POSIX permits.

**Tests.** The scripts, `advisory_lock_set_equals_a_model_of_single_bytes`, and `advisory_locks_are_limited_and_survive_a_failover_at_the_limit`.
