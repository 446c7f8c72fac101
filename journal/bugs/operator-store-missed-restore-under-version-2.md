# A store that had missed a restore under format version 2 spread wrong blocks

A model found it by reading [the check of records without a nonce](operator-store-missed-restore-before-upgrade.md). It was reproduced with the steps of `operator/store-missed-restore-loses-new-files`
on 0.2.0, followed by the upgrade. After two stores had been replaced, one at a time and with a healthy cluster in between, `fsck --read-data` found 20 problems.

**Cause.** Version 2 admitted the store and overwrote its record. Its abandoned blocks have live ids and valid checksums, and `Fetcher::fetch_blocks` copied them to each replacement.

**Rejected.** No record distinguishes the two histories. A majority vote among the replicas would destroy the last right copy if version 2 had already spread a wrong one. Only the checksum in a tree's reference decides, which a store does not have.

**Fix.** Before it stores fetched blocks, a store compares their checksums with those of the other peers. If one differs, the blocks stay missing, so `status --wait` does not return, and the log says how to find the store that has to be emptied.
From then on it needs an answer from every peer. With those steps, the reproduction passed four replacements.

That left the wrong blocks counting as replicas until a repair met them.

**Second fix.** After the upgrade to format version 4, the leader walks every tree and sends each block's reference to its stores, unless version 3 was the first to serve. A store compares it with the record's header, and invalidates a differing record on its disk:
in memory alone, the old record would win again at a restart. The ordinary repair then replaces it. Until the walk has ended, no store has caught up and no leaving store is released.

**Limit.** A new leader starts the walk again. A leaving store that is down is not compared, so the first fix stays.

**Tests.** `store_copies_no_block_for_which_its_peers_have_different_contents`, and `wrong_blocks_of_a_store_that_missed_a_restore_under_version_2_are_replaced`, on disks that 0.2.0 wrote.
**Cost.** A repair reads each block from the disks of two peers, and transfers it once. The walk reads the metadata once, and 23 bytes of each replica.
