# Racing exchanges of a file with a directory fail with `ESTALE`

A model found it while testing the fix of `history/racing-renames-both-succeed`. In `names/exchange-of-file-and-directory-estale`, three mounts exchange the same two names
without a pause. 18 of 1,244 calls failed. With two files, none did.

**Cause.** The kernel restarts a call only once, so the retry holds a lock that delays other nodes' moves. That lock covers only the directories that the mount uses, and the kernel had forgotten this one, or had never received it.

**Fix.** A restart keeps the mount a user of its directories for a lease. 56 runs of the script then had no error. Doing so only for a restart in the second lookup left errors in 14 of 48 runs.

**Still open,** by the code: the one retry can be [spent on a removal, or lose its lock](../directory-moves.md#what-remains). So the script remains an expected failure, although it no longer showed the error.

**Cost.** For a lease after a restart, other nodes' moves of those directories wait for this mount.
