# Two full stores kept a large merge round from ever completing

A tester (a model) found it with `core/two-full-stores-stop-merging`: none of 310 tasks was spliced in 150 s, and the round restarted ten times.

**Cause.** Half of the attempts chose a group with both full stores. The fifth failure of any task replans the round and frees all unspliced results.

**Fix.** Writers [avoid stores that refuse writes](core-full-store-beside-dead-store-stalls-commits.md). That alone would not do with 600 mounts, since each worker learns it only from a failure of its own.
So an attempt whose segment has turned out to be unwritable starts again in another, without reporting a failure. The leader's splice does the same, since its failure frees the round's results too.

**Test.** The scenario. **Cost.** None without a fault. With one, a worker that has not written for 10 s may run a task twice.
