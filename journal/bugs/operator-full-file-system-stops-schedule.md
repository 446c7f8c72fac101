# On a full file system a schedule stopped, and so freed no removed file

The design [recorded it](../snapshots.md#the-reserve). A creation was refused unless space for items was left, and the oldest snapshot is deleted only after a creation.

**Rejected on paper.** Deleting the oldest first frees nothing if every snapshot has the removed files, and repeating that deletes all but one.

**Fix.** With everything merged, the next snapshot needs only the part of the tree that has changed since the last one. While a schedule runs, admission sets that aside. Removals then change more of the tree,
so the reserve of a scheduled snapshot may also take half of the delete reserve. That alone was the first attempt: it failed the test, whose last interval added 1.2 MB of inline data beside a delete reserve of 2 MiB.

**Test.** `schedule_returns_the_space_of_removed_files_on_a_full_file_system`.

**Cost.** With a schedule, `ENOSPC` comes earlier by up to one main tree.

**What remains.** The schedule still fails, and says so, if removals rewrite tree nodes of over 1.5% of the capacity, or if a larger tree never is without unmerged changes. No rule can both keep `--keep` snapshots and free their blocks.
