# A short silence of most shard hosts could move the shards of some

A model found it when a new message shifted the simulated timing: `short_silence_of_most_hosts_moves_no_shard` then failed in 50 of 90 runs.

**Cause.** `maintain_map` postpones a move if most hosts seem to fail. But their reports are up to one interval apart, so one tick could see only the first two as silent, or only the last two.

**Fix.** A host whose report is half as late as a silent one's counts toward that majority, and a postponement lasts until every host is back or its time is over.

**Test.** That test, unchanged, passed 60 of 60 runs. **Cost.** A host that stays down after such a silence keeps its shards for up to 0.2 leases longer.
