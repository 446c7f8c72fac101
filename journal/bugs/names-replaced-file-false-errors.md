# `link` gave `EPERM`, and `inotify_add_watch` `ESTALE`, on a name that another node replaces

A tester (a model) showed it with `names/replaced-file-false-errors`, which is also its test, in about 5% and 3% of the calls.

**Cause.** The inode is deleted between its LOOKUP and the GETATTR of the permission check. `may_linkat` converts the `ESTALE` to `EPERM`, and `inotify_add_watch` is not repeated.

**Fix.** If the caller's stack shows one of those checks, the mount sends a reply that the kernel discards, and no ACL. The check then uses the mode of the LOOKUP (`names/deleted_targets.rs`). The LINK fails with `ESTALE`, so the kernel repeats
the call with the new file. A watch is added to the deleted file, as in the same race on a local file system. [Mounts by other users remain open](names-replaced-file-errors-without-root.md).

Pinning the inode in every LOOKUP was rejected, since it would make each replaced file an orphan.

**Cost.** A GETATTR of a deleted inode reads `/proc`.
