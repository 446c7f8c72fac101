# A shard server that ran through a restore served the abandoned state

A tester (a model) found it with `operator/shard-server-outlives-restore`. A mount listed 1 of 3,001 synced files, a synced append was lost, and calls hung.

**Cause, fix and cost.** See [the account of all such nodes](nodes-outlive-restore.md). **Tests.** The script. It fails in 3 of 3 runs at b1c06c7. The simulated test asserts a new registration, and did not reproduce the wrong answers.
