# A permission refresh that timed out was never repeated

Found by a model that read the code. It has not been reproduced, and has no scenario.

**Cause.** A [refresh](../permission-refresh.md) ends after a quarter of a lease, and then counted as done. While writes kept making the kernel discard attributes, it kept the old mode and owner.

**Fix.** After a timeout, the inode's next reply starts another refresh. The test is `refresh_is_repeated_after_a_timeout`.

**Still open.** The calls that waited for the failed refresh can be checked against the old permissions. So can calls on an inode that the mount cannot reach, while their replies are discarded.
