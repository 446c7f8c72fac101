# Open: a confirmed rollback past a merge damages older files

Expected failure: `core/rollback-past-merge-damages-older-files`. A model found it by reading.

**Cause.** The remaining log refers to blocks that a later merge or deletion freed, and whose zones were reused.

**Why no fix is possible in general.** The remaining disk can be a copy of any age, of which the cluster never knew. To keep its state readable, the stores would have to keep every block that was ever live.
The script writes 96 MiB through stores of 64 MiB, so they cannot. The same holds for freed intent records.

Freeing only what every running server has seen freed would cover a lagging survivor, and no copy. [It lets one dead server fill the stores](../identity-after-recovery.md). It was not built.
`recover` warns of this damage before its confirmation, and `fsck` names the blocks.
