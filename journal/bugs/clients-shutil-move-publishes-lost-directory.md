# `shutil.move` of a directory published a truncated file after a fence

Script and test: `clients/shutil-move-publishes-lost-directory`. Found by a tester (a model).

**Cause.** [The fix for a file](clients-shutil-move-publishes-lost-output.md) did not cover the copy of a tree.

**Fix.** After a refused rename of a directory, that process's next open of it fails too. **Cost.** A second error for one loss.
