# A handover during the start of a reservation aborted the shard's host

A tester found it (`consensus/reservation-assertion-aborts-shard-server`): `a partition has locks before its reservation`.

**Cause.** A move aborts the recovery task, which takes effect only at its next await. The successor's handover then applied the pending
reports, and the task went on to `start_reservation`, outside the shard's mutex.

**Fix.** The reservation starts under that mutex, and not on a stopped shard. No cost.

The other assertions in `shards`, `locks` and `session` were read for the same mistake. Those of `advance_phase` run under the mutex, and the set of
unreported clients only shrinks. While a shard collects reports, nothing but a handover applies them.

**Test.** `reservation_after_a_handover_leaves_the_locks_unchanged`, which needs no blocked log to reach the race.
