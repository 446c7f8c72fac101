# After a failed write, each restarted server discarded its log

Script: `core/write-error-makes-servers-discard-logs`. Found by a tester (a model), on Linux 7.3.

**Cause.** There ext4 fails each direct read of a range whose writeback has failed, until a remount. The server read a segment in one call, and took the error for corruption of the whole directory.

**Fix.** A segment is then read page by page. An unreadable page that no valid frame follows ends the log. See [damaged-disks](../damaged-disks.md).

**Tests.** The script passes on Linux 6.18 without the fix too: there the failed range is an unwritten extent, which reads as zeros. So `core/unreadable-log-tails-prevent-restart` makes such a range unreadable
in the block device, and fails without the fix. Also `servers_start_with_an_unreadable_range_after_their_last_frames`. The fix was not run on Linux 7.3.

**Cost.** None.
