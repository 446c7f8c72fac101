# Three seconds of read errors at a start emptied every server

Script: `core/read-error-makes-servers-discard-logs`. Found by a tester (a model).

**Cause.** A read that failed twice counted as corruption if `fstat` succeeded, which the inode cache answers. The start then renamed all files, before any peer had shown a copy.
A second discard removed the first one's files. A corrupt log was truncated at the start too.

**Fix.** See [damaged-disks](../damaged-disks.md). A damaged directory is only read until its server enters a generation, and is read again meanwhile.

**Tests.** The script; `servers_resume_by_themselves_after_a_transient_read_error_of_all_disks`, `discarded_files_are_never_overwritten`, and `transient_read_errors.rs`.

**Cost.** A server with a damaged directory counts as down while it reaches neither a leader nor over half of the stores.
