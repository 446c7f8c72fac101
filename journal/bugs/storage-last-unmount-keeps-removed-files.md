# The last unmount leaves a removed file whose lock a dead mount has

Script: `storage/last-unmount-keeps-removed-files`, by a tester (a model). It showed in 3 of 3 runs. It is still open, and no fix was attempted.

**Cause.** It is a regression of [the fix of a fence at an unmount](consensus-umount-of-remover-fences-unawaited-mount.md), which leaves such a file to the sweeper. Only clients sweep.
A later mount's write got the space without `ENOSPC`. That fix stays, since the old bug lost data.
