# The scrub could not rewrite an unreadable zone header

Script: `storage/scrub-leaves-unreadable-zone-headers`. Found by a tester (a model).

**Cause.** A header is part of a page, which the kernel reads before it writes. The fix of `storage/scrub-skips-zone-headers` was tested only with readable corruption. Four such headers then [prevented a start](storage-nine-bad-sectors-prevent-start.md).

**Fix.** The scrub overwrites the whole page once the repair has moved the blocks in it, and retries at each lease until then. It does not overwrite the page at once, since the error may be transient and the replica the last one.

**Test.** The script. **Cost.** One scan of the index for each attempt on an unreadable header.
