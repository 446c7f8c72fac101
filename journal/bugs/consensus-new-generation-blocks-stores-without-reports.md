# After a restart of all servers, stores that could not connect to them refused every write

A tester (a model) found it with `consensus/new-generation-blocks-stores-without-reports`. [The fix for restores](nodes-outlive-restore.md) caused it.

**Cause.** A store accepted a new generation only through its own connection to the leader.

**Fix.** `Witnesses::announce_generation` asks every store for its record, checks that against the log, and sends `AcceptGeneration`. The store then makes the same check for a missed restore as on its own connection.

**Test.** The script. **Cost.** One request to each store in each term. The wire protocol changes.
