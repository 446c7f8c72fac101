# A store that had missed a restore under format version 2 spread wrong blocks

A model found it by reading [the check of records without a nonce](operator-store-missed-restore-before-upgrade.md). It was reproduced with the steps of `operator/store-missed-restore-loses-new-files`
on 0.2.0, followed by the upgrade. After two stores had been replaced, one at a time and with a healthy cluster in between, `fsck --read-data` found 20 problems.

**Cause.** Version 2 admitted the store and overwrote its record. Its abandoned blocks have live ids and valid checksums, and `Fetcher::fetch_blocks` copied them to each replacement.

**Rejected.** No record distinguishes the two histories. A majority vote among the replicas would destroy the last right copy if version 2 had already spread a wrong one. Only the checksum in a tree's reference decides, which a store does not have.

**Fix.** Before it stores fetched blocks, a store compares their checksums with those of the other peers. If one differs, the blocks stay missing, so `status --wait` does not return, and the log says how to find the store that has to be emptied.
From then on it needs an answer from every peer. With those steps, the reproduction passed four replacements.

**Limit.** Until a repair meets them, the wrong blocks count as replicas, so those blocks have two. A peer that is unavailable before the first mismatch is not compared.

**Test.** `store_copies_no_block_for_which_its_peers_have_different_contents`. **Cost.** A repair reads each block from the disks of two peers, and transfers it once.
