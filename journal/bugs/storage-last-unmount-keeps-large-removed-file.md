# The last unmount leaves a part of a large removed file

Script: `storage/last-unmount-keeps-large-removed-file`, by a tester (a model). It is still open, and no fix was attempted. `fsck` is clean, and the next mount deletes the rest.

**Cause** (from reading). The timeout of `Orphans::reclaim_tracked` covers all batches of a deletion, so it also ends one that makes progress. The script depends on the CPU's speed.
It failed 3 of 3 runs, and 1 of 2 before [that timeout](consensus-umount-of-remover-fences-unawaited-mount.md), so it is probably in part a regression.

**Fix to try.** Apply the timeout to each batch.
