# A dead mount kept other nodes' removed files from being freed for 18 leases

A tester (a model) found it with `storage/dead-mount-blocks-all-orphan-deletion`: 16.7 leases instead of 0.4.
It was a regression of [the fix for background work](consensus-sweep-fences-unawaited-mount.md).

**Cause.** A sweep was sequential, and waited for the dead holder's lock at its orphan. The leader started no other sweep meanwhile.

**Rejected on paper.** A timeout for each orphan would leave a request at the shard in every sweep, and cancel slow deletions.

**Fix.** A client handles 256 orphans at once, and its later sweeps skip those that still wait. The deletions after a last close run concurrently too.

**Test.** The script. **What remains.** More than 256 orphans under dead clients' locks delay the later ones until those clients are fenced.
