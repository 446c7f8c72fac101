# A second rollback stops a store that missed no restore

A tester (a model) found it with `operator/second-rollback-stops-intact-store`. It is open, and a cost of [the check for diverged stores](diverged-store-admitted-after-rollback.md), which prevents lost data.

**Cause.** The store was down for a generation, which one rollback dropped and a second brought back. It keeps only nonces, so it cannot tell that it left the common log by a rollback.

No fix was attempted. The store would have to keep its last position before each rollback.
