# After a fence, `git commit` exited 0 and corrupted its repository

Script and test: `clients/git-corrupt-after-fence`, by a tester (a model).

**Cause.** A process that had lost a change was refused one removal or rename. Git spent that on the `unlink` of a temporary file, ignored the error, and moved its branch to a commit without a tree.

**Fix.** Its first rename is refused too. Refusing every rename until its `fsync` was rejected: a program that repeats its work after the error could never publish it.

**Cost.** Such a process can get two errors for one loss, and the history checker now accepts the second on a mount. [The promises conflict here](clients-repeated-removal-is-followed-by-second-error.md).
