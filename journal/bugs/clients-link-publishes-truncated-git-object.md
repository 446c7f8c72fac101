# `link` published a file that had lost its writes, which corrupted a git repository

Script and test: `clients/link-publishes-truncated-git-object`. Found by a tester (a model). A repeated `git add` trusted the truncated object, and the commit could not be cloned.

**Cause.** Only `rename` and `fsync` checked whether a file had lost a change.

**Fix.** Its next `link` fails too. That does not count as the report, since `git` then tries `rename`. **Cost.** One more error for such a file.
