# After a fence, `shutil.move` of an intact file hides the refused rename

Script and test: `clients/shutil-move-of-intact-file-ends-guard`. Found by a tester (a model).

**Open.** The job then removes its previous checkpoint, although the new one is lost, and none of its calls fails. 465e3c4 fails too.

**Cause.** One refused rename counts as a report to the process (`has_refused_owner`), but `shutil.move` ignores the error and copies.

**No fix has been attempted.** Candidate: `record_read` could fail after every refused rename, not only that of a file which lost a change. That adds false read errors.
