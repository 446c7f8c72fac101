# A commit record over 128 MiB would end the term of every leader

A tester (a model) suspected it from reading `leadership.rs`. There is no script, and it was not reproduced on a cluster.

`dirty_limit` bounds a transaction's changes, but not the blocks that they release: up to 17 for each chunk. With a limit near 1 GiB, deleting fragmented files can exceed the leader's queue limit.

**Fix.** A transaction is also full at 2^20 changes and released blocks. **Test.** `transaction_that_deletes_fragmented_chunks_fills_before_its_record_reaches_the_raft_limit`.

**Cost.** Earlier commits of such transactions. Several large records that wait together can still end a term.
