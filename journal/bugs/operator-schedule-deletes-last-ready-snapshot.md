# A schedule deleted every readable snapshot while merging was stopped

A tester (a model) found it with `operator/schedule-deletes-last-ready-snapshot`. After a lost log leaf, three ready snapshots became three pending ones, which the discard then damaged.

**Cause.** Pending and damaged snapshots counted toward `--keep`.

**Fix.** A snapshot is deleted only when `--keep` newer ones are merged and undamaged. `schedule set` also refuses counts whose sum reaches the limit of 1,024, at which every schedule stopped for good.

**Tests.** The script, and `schedules_keep_their_ready_snapshots_and_add_one_pending_while_merging_is_paused`.

**Cost.** The oldest snapshot stays until the next is merged, about one round longer.
