# The overwrite guard refused files that another node had created after the fence

Script and test: `clients/overwrite-guard-refuses-newer-files`. Found by a tester (a model). Overwriting such a file failed with `EIO` for a minute.

**Cause.** The guard exempted only the files that this mount's own opens had created. An inode stores no creation time, and a recent ctime alone does not show that a file is no input.

**Fix.** The mount now [records the inputs](clients-other-session-expires-removal-guard.md), and guards those whatever their ctime. Any other file is exempt if its [atime and ctime](clients-append-ends-overwrite-guard.md) are later than every time that the client had issued or seen at the fence.

**Cost.** An old file that [nobody on the mount had opened](clients-touch-ends-overwrite-guard.md) loses its overwrite guard when its atime is set after the fence.
