# With a small store and a high `dirty_limit`, a commit was retried without end

Script: `storage/small-segments-block-large-commit`. Found by a tester (a model).

A regression from the fix of `storage/small-store-causes-early-enospc`.

**Cause.** Segments could be as small as 512 KiB. A commit of over 1,024 of them made the leader seal its first ones, so every attempt was refused.

**Fix.** A segment is at least a 64th of `dirty_limit`. **Test.** The script. **Cost.** None at the default. With a high `dirty_limit`, a very small store can fill early again.
