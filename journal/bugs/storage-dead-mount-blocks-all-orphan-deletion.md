# A dead mount keeps other nodes' removed files from being freed for 18 leases

Open. A tester (a model) found it with `storage/dead-mount-blocks-all-orphan-deletion`: 16.7 leases instead of 0.4.
It is a regression of [the fix for background work](consensus-sweep-fences-unawaited-mount.md), which is kept because the old bug lost data.

**Cause.** `sweep_orphans` is sequential, and waits for the dead holder's lock at its orphan. A change that lacks space ends that wait.

**Rejected on paper.** A timeout for each orphan would leave a request at the shard in every sweep, and cancel slow deletions. One task for each blocked orphan is untried.
