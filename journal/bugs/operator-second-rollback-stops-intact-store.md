# A second rollback stops a store that missed no restore

A tester (a model) found it with `operator/second-rollback-stops-intact-store`. It is open, and a cost of [the check for diverged stores](diverged-store-admitted-after-rollback.md), which prevents lost data.

**Cause.** The store was down for a generation, which one rollback dropped and a second brought back. It keeps only nonces, so it cannot tell that it left the common log by a rollback.

**Rejected on paper.** Keeping the store's last position before each rollback is not enough. After the rollback, the store copies blocks up to the position of the remaining log, which can be later
than its own, and the log does not record that position. A generation that continued an entry between the two has reused the ids of those blocks. Admitting the store would lose data, and emptying it loses none.
