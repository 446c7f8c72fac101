# After a replay, a removal could pass the failing writeback of its output

Found by a tester (a model) by reading.

**How it shows.** Another node changed a mapped file during the fence, so its stores were lost. A waiting removal of the input could run before the uid was refused.

**Cause.** The refusal started only when the first deferred writeback failed.

**Fix.** The replay reports the files with a waiting writeback. Their uids are refused before any other operation runs, unless the pages stay valid.

**Test.** `uid_that_loses_stores_is_refused_before_their_writeback_fails`.
