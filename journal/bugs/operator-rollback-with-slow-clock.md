# After a rollback on a slow clock, a running mount could never commit

It was a documented limit. A tester (a model) showed it with `operator/rollback-with-slow-clock`.

**Cause.** The id floor was the wall clock, so a second rollback to one backup could issue lower ids and map epochs than the first.

**Fix.** The floor is a multiple of the rollback's generation, which is at least 2^20 above every generation that a server or over half of the stores know.
The stores [record each rollback first](operator-two-recoveries-lose-commits.md). The clock remains only as a lower bound, for stores that have all lost their records.

**Test.** `repeated_recoveries_reuse_no_id_while_the_clock_goes_back`. **Cost.** Generations have 32 bits, which allows about 3,600 rollbacks.
