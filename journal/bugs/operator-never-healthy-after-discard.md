# The cluster never became healthy after `discard-lost-metadata`

A tester found it (`operator/never-healthy-after-discard`): `lost_blocks` stayed at 1 on an empty file system.

**Cause.** Blocks that only a discarded node referenced stayed live in the ledger. If they were lost with it, the stores tried to fetch them forever.

**Fix.** The command already checks a snapshot after its fence. It now frees the data blocks and main tree nodes that this check finds leaked. A block without a reference in one
snapshot has none later, since every cache was emptied before. Nothing is freed if the check may have missed a reference: after an unreadable node, keys out of order,
a chunk that does not decode, a sequence conflict, or a shared or misplaced block.

Freeing only the lost ones was not possible: the ledger has a byte count for each segment, and the length of a single block is only in its reference.

**Cost.** One new Raft command.

**Tests.** The script. The discard tests of `fsck` now free the leaks twice, and then check the cluster and read its files.
