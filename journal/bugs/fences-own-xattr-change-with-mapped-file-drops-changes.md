# A node's own change of listed xattrs counted as another node's

Script: `fences/own-xattr-change-with-mapped-file-drops-changes`. Found by a tester (a model).

**How it shows.** With any file mapped, `listxattr`, a removal and a cut dropped later changes.

**Cause.** A kept listing follows a write by the item's previous value, and the log had none for an xattr.

**Fix.** Each write of an xattr logs a read of it. The simulation's `replays` suite tests that with a modified page.

**Test.** The script.

**Cost.** One step in the log for each written xattr.
