# A replay did not compare the result of `F_GETLK`

Script: `fences/lock-test-is-no-answer`. Found by a tester (a model).

**How it shows.** A cleaner created a marker, found a job's lock free, and removed the job's input. The job took the lock and missed the marker. The replay then removed the input under that lock.

**Cause.** A lock test runs outside any operation, so the log has no step for it.

**Fix.** A test first makes the earlier changes durable. So does a non-blocking request before it reports a conflict; it is repeated if a fence came between. `change_is_committed_before_a_lock_request_reports_a_conflict` tests that.

**Test.** The script, and the simulation's `replays` suite.

**Cost.** One sync for such a call, if the node has uncommitted changes.
