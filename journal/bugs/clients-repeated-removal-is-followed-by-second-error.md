# A process that had handled a refused removal got a second error from its next rename

Script and test: `clients/repeated-removal-is-followed-by-second-error`. Found by comparing the promises of 0.2.0 with [the fix for `git`](clients-git-corrupt-after-fence.md), which caused it.

**Fix.** A process that repeats the refused removal has not ignored the error, so its rename is no longer refused. **Cost.** None.

**The second error remains without that repetition, because three promises conflict.** After it has lost its tree object, `git commit` calls `unlink` and then `rename`.

1. The next `rename`, `unlink` or `rmdir` of a thread that lost a change fails. So the `unlink` fails, and `git` ignores that.
2. A rename fails if a fence discarded the change that it depended on. So the `rename` fails.
3. No error is reported twice.

A program that has handled the first error sends the same requests, so one promise must yield. Only the third can without corrupting a repository.

Rejected: a second error only after the removal of a file that is newer than the fence. Whether a program ignores the error does not depend on the file's age.
