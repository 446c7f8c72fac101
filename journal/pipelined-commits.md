# Two commit records at once

At 67 files a second a client commits about six times a second for its readers, and on separate machines a commit takes about 20 ms. So about one first lookup in
eight arrived during a commit and waited for two. That is why the changes of [first-lookup.md](first-lookup.md) lowered the mean and not the p99.

| Option | Outcome |
|---|---|
| Commit after every rename | Not built: 40,000 commits a second |
| Write the blocks and append the record in parallel | Not built: breaks I1, or needs a second append |
| Write the next transaction's blocks early, and send its record after the outcome | Not built: needs two frozen transactions too, and saves only the block write |
| **Send the next record too** | Below |

| Simulated first lookup, mean / p99, ms | Before | After |
|---|---|---|
| `churn` | 12.1 / 18 | 11.9 / 12 |
| `churn`, relayed | 16.2 / 23 | 16.1 / 19 |
| `shared-directory` | 11.8 / 14 | 11.8 / 12 |
| `churn` in which most walks are first walks, relayed | 19.4 / 32 | 19.3 / 32 |

The figures are from `cargo test --release -p logmerge-fs --test costs -- --nocapture`, relayed with `DIRECT_SESSION_LIMIT=1`. The floor is 12 ms without relays. Commits
per file did not change. With the later changes to the lock table the first p99 is 14 ms. **The last row gained nothing**: its slowest lookups revoke a lock at each level of the path.

## Rules

| Rule | Reason |
|---|---|
| The leader refuses a record that extends a tree after a refused record | Its root contains the refused one's blocks. A retry always starts a new tree, so this needs no new field |
| The first record of a tree is not followed early | The tree has no id yet |
| After a refusal, one record repeats both transactions | An early release takes effect when any later record applies |
| The second transaction replaces no extent of the first | It would release a block that may never be published |
| The second transaction is not empty | An empty one counts as committed at once |
| Both are at most 1 MiB | A refusal writes the data blocks of both again. This rule and the one on extents were [later removed](drain-limit.md) |
| An early release waits for the last record sent | Otherwise a report could restore a lock that an older transaction's release had already passed on |
| A stream remembers which records it has refused | It used to infer that from a later applied number, which now also follows two successes |

Seven bugs were planted. One, the replaced extent, passed until a test was added for it. Another passed every cluster test: not discarding the first record's items under a release that waits for the
second. It needs that range to be changed, granted back and revoked before the second outcome arrives, so a unit test now checks the cache itself, and fails with that bug.
