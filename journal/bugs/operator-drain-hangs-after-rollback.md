# After a rollback past the replacement of three stores, no drain ended

A tester (a model) found it with `operator/drain-hangs-after-rollback`.

**Cause.** The planner moved no replica of a group whose other members were all lost, although leaving stores held every block.

**Fix.** It moves one if an active leaving store is up. **Test.** The script. **Cost.** None.
