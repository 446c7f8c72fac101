# A bad sector in the emptiest zone failed every write of a store

A tester (a model) suspected it from reading `copy_batch`. There is no script.

Compaction kept a zone with an unreadable block until the block was repaired. Once the block file has its full size, every write needs the emptiest zone reclaimed first, and so does that repair.

**Fix.** While a writer waits, compaction drops a block that fails three more reads although the disk reads a zone header before each. Reconciliation fetches it, as after a checksum mismatch.
Skipping the zone was rejected: the next one may not fit in what a partial copy leaves of the reserved zone.

**Test.** `bad_sector_in_the_emptiest_zone_blocks_neither_writes_nor_its_repair`. **Cost.** That replica is gone even if the sector would have recovered.
