# Cancelled names

**Problem.** General seed 86, on a build between two commits, was not linearizable. A client created a file and removed it. The two changes cancelled each other, so the client
released the name without a commit, and another node read it as absent. After a fence the replay repeated the creation and stopped before the removal, so the file appeared.

The checker is right. The other node had seen the removal, and P6 says that nothing it has seen is lost. A stale lock file, or the temporary name of a `rename`, is the practical case.
By reading, a clean replay could also show the name to a reader that arrived between the two operations.

| Option | Verdict |
|---|---|
| Let the checker suspend a change before the fence | It would accept stale reads |
| End a replay only outside such a pair | A replay learns of its conflict after it has repeated the creation, and can commit or crash between the two |
| Commit a delete marker for each such name | One more item in the log tree for each file of `churn` |
| Keep the marker in the transaction, and omit it from the commit | Chosen. Every rule for releasing a changed key applies, and log trees are as before |

The marker costs memory and credit until the commit, and a key in an intent record. Its effect on throughput is unmeasured. A reader of that name now waits for a record or a commit.
Only names need it: other nodes reach a new inode through a name, and a change of a chunk or an xattr changes its inode too.

The test is `name_whose_removal_another_client_has_seen_is_not_created_again`.
