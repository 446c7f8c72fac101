# A permission refresh that timed out was never repeated

Found by a model that read the code.

**Cause.** A [refresh](../permission-refresh.md) ends after a quarter of a lease, and then counted as done. While writes kept making the kernel discard attributes, it kept the old mode and owner.

**Fix.** After a timeout, the inode's next reply starts another refresh. The test is `refresh_is_repeated_after_a_timeout`.

For the calls that follow a failed refresh, see [`names/open-uses-old-mode`](names-open-uses-old-mode.md).
