# A store that ran through a restore confirmed an abandoned block

A model found it by reading, and reproduced it with simulated stores. It needs a store that runs through a restore of the other disks and does not reach the new leader, and a change of the epoch during a write.

**How it showed.** That store listed its abandoned block under the id of a new one, and counted toward the majority. The write was confirmed with one real replica, and was unreadable after that store stopped.

**Cause.** `Write` and `Fetch` carried the generation's nonce, and `Confirm` did not.

**Fix.** It does. `Read` and `ReadRange` need none, since the reader checks a checksum.

**Test.** `store_that_missed_a_restore_confirms_no_abandoned_block`. **Cost.** The wire protocol changes.
