# On a full file system a schedule stopped, and so freed no removed file

The design [recorded it](../snapshots.md#the-reserve). A creation was refused unless space for items was left, and the oldest snapshot is deleted only after a creation.

**Rejected on paper.** Deleting the oldest first frees nothing if every snapshot has the removed files, and repeating that deletes all but one.

**Fix.** The reserve of a scheduled snapshot may take half of the delete reserve. With everything merged, it needs only the part of the tree that has changed since the last one.

**Test.** `schedule_returns_the_space_of_removed_files_on_a_full_file_system`.

**What remains.** If that part exceeds 1.5% of the capacity, the schedule still fails and says so. No rule can both keep `--keep` snapshots and free their blocks.
