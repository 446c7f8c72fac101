# A worker that ran through a restore stopped merging, or made the stores reload

A tester (a model) found it with `operator/worker-outlives-restore`.

**Cause.** It kept the abandoned history's cluster map, whose epoch was higher. A store takes a much higher epoch for a rollback.

**Fix.** After a change of the generation's nonce, a block client fetches the map and accepts any epoch. See also [the account of all such nodes](nodes-outlive-restore.md).

**Test.** The script. **Cost.** One map request for each node and generation.
