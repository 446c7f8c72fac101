# After a fence, `shutil.move` of an intact file hid the refused rename

Script and test: `clients/shutil-move-of-intact-file-ends-guard`. Found by a tester (a model). The job then removed its previous checkpoint, although the new one was lost, and none of its calls failed.

**Cause.** One refused rename counts as a report to the process (`has_refused_owner`), but `shutil.move` ignores the error and copies.

**Fix.** A copy must open its source. `report_guarded_removal` records every refused rename, and that process's next open of the source for reading fails too. Before, that applied only to a source which had lost a change.
The record ends after a minute, with the process's `fsync`, or when it repeats the rename.

Not built: failing the removal that follows the copy. The destination would already exist, and may be a marker that announces the lost output.

**Cost.** A process that handles the error and then reads the source gets a second `EIO`.
