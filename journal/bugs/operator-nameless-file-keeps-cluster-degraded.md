# A file that loses its name and a data block keeps the cluster degraded

A tester (a model) found it with `operator/nameless-file-keeps-cluster-degraded`, and after 6 of 18 confirmed rollbacks under churn. `status --wait` never returns, and `merge wait` fails.

**Cause.** `repair_files` frees only unreferenced blocks and bytes past a file's size. An inode that has lost every name keeps its chunks, so the lost block stays live and nobody can delete it.

**Rejected on paper.** Making such an inode an orphan would delete intact data whose name alone was lost. Linking it into a directory for recovered files is safe, but needs a new repair operation for files and directories.

**Fix.** `discard-lost-metadata` links each inode without an entry into a new directory that only root can enter. A new name each time avoids trusting a directory that a user may have made. **Cost.** One more `fsck` for each 256 such inodes.
