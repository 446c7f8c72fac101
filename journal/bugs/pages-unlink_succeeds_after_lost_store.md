# The thread that lost a store through a mapping could remove its input

Found by a tester (a model) with `pages/unlink_succeeds_after_lost_store`, which is also the test. The lost writeback counted for no thread.
[The account of `msync`](pages-msync_succeeds_after_lost_store.md) has the fix and its cost.
