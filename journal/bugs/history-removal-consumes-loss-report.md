# A removal used up the report of a loss

Script: `history/removal-consumes-loss-report`. Found by a tester (a model).

**How it shows.** A process with an `fcntl` lock ignored the error of an `unlink` that a replay had dropped. Its next `fsync` succeeded.

**Cause.** Such a removal commits, and did so through the call that reports a caller's loss once.

**Fix.** It now fails without using up that report.

**Test.** The script.

**Cost.** None.
