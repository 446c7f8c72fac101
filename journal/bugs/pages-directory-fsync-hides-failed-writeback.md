# An `fsync` of a directory succeeded although its writeback had discarded stores

Script: `pages/directory-fsync-hides-failed-writeback`. Found by a tester (a model).

**How it shows.** On a full file system, a job stored through a mapping and synced the directory. That call wrote the pages back, which failed, and returned success.

**Cause.** It reported only failed writebacks of the directory's own inode.

**Fix.** It fails while the caller's uid is refused for a failed writeback. Only a sync of the file, or a resume, ends that refusal.

**Test.** The script.
