# A block with a bad sector on every replica blocked its reader

It was a known cost of the fix for [seed 5507](../simulation.md), and a tester showed it (`storage/unreadable-block-blocks-reader`).

**Cause.** A store gave one answer for a bad sector and for a failing disk. The manual says that the first counts as corrupt, and that a read waits for the second.

**Fix.** After a read error, the store reads a zone header past the page cache. If that works, it answers `BadSector`. A read fails with `EIO` once every replica has answered
`BadSector`, `Corrupt` or `Absent` for a lease. The kernel tries a buffered read twice, so a first limit of three leases took 61 s. It still waits without limit while a store is down or its whole disk fails.

Repair treats both answers alike. So the block does not count as lost, no drain releases its last copy, and a later read tries again.

A timeout for every disk error would have been simpler, but contradicts `read_waits_and_no_block_counts_as_lost_while_every_disk_fails`.

**Cost.** Up to two more disk reads after each failed one.

**Test.** The script.
