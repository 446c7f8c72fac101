# A cancelled `File::unlock_all` kept the file lock until its client closed

Found by a tester (a model), whose library program let that call time out during a failover. No other node got the lock, even after the `File` was dropped.

**Cause.** `unlock_all` and `close_descriptor` remove the lock's holder before they send the release. A dropped future sent nothing more, and the handle's drop found no holder.

**Fix.** `ReleaseGuard` sends the remaining releases in the background. A second call can return before they have finished. `lock`, `try_lock` and `unlock` keep their holder, so they had no such leak. **Cost.** None.

**Test.** `cancelled_unlock_all_or_close_still_releases_the_locks`.
