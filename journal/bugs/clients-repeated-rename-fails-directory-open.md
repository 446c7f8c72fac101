# After a fence, a directory failed to open although its repeated rename had succeeded

Script and test: `clients/repeated-rename-fails-directory-open`. Found by a tester (a model).

**Cause.** A regression from [the fix for `shutil.move`](clients-shutil-move-publishes-lost-directory.md). The record of the refused rename stayed until the process's next open.

**Fix.** `is_removal_guarded` removes that record when it permits the same process to rename that inode. The process's `fsync` removes it too, unless the inode itself has lost a change.

**Cost.** None. A process that does neither still gets the second error.
