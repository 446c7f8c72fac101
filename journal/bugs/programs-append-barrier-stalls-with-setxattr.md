# The append barrier stalled both nodes beside `setxattr` or a zeroed range

Found by a tester (a model), in 11 of 11 runs. While two nodes appended to a file, one under `ulimit -f`, a local `setxattr` or `FALLOC_FL_ZERO_RANGE` made calls on both stall repeatedly for an eighth of a lease.

**Cause, from reading the code.** A regression of the [append barrier](programs-append-gets-sigxfsz.md). `block_appends` waited for the inode's kernel lock, whose holder waited in a GETATTR or GETXATTR for that same release.

**Fix.** The barrier was removed, and that wait with it.

**Test.** None. The tester's script also needs the appends to succeed, so it fails without the barrier too.
