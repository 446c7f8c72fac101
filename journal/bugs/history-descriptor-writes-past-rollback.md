# A descriptor wrote on past a write that a rollback took back

A tester (a model) found it with `history/descriptor-writes-past-rollback`. After the rollback and a `resume`, the file had zeros where a synced record was, and `write` and `fsync` succeeded.

**Cause.** `HandleStatus` failed a handle only for a transaction whose status was `Lost`. One that a rollback took back stays `Committed`. Refusing the uid does not cover the descriptor after the `resume`.

**Fix.** A handle keeps the transaction of its first change. When the leader reports that commits may be lost, the client notes its last sequence, and each handle with a commit up to that fails. That covers `discard-lost-metadata` too.
A counter of rollbacks, read when a change is recorded, was rejected: a thread that stalls between its operation and that read would miss one.

**Tests.** The scenario, and `rollback_fails_only_the_handles_that_have_made_a_change_before_it`.

**Cost.** A descriptor whose own changes were all kept fails too, as its uid is refused. Each open clones one more `Arc`.
