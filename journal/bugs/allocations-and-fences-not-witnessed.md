# Segment allocations, and commits that a fence confirmed, were not witnessed

A model found both by reading. `Fenced` names the client's last applied transaction, which makes its `fsync` succeed. It did not wait for the witnesses, so servers on copies from just before could lose that commit unnoticed.
Such copies could also issue a segment id again, under which a store already had a block.

**Fix.** The allocations of clients and merge attempts wait for the witnesses. So does `Fenced`, but only if it confirms a commit, so an idle client still unmounts while the stores are down.

**Not changed.** Client ids and inode numbers. They reach no other node without a commit, and a client that holds one from a lost entry [is closed](consensus-mount-outlives-snapshot-restore.md).

**Tests.** `fence_acknowledges_a_commit_only_when_the_witnesses_have_recorded_it`, `no_block_is_written_before_the_witnesses_have_recorded_its_segment`.
**Cost.** A round trip and a sync for each batch of segments or attempts. Merging needs two witnesses.
