# `link` gives `EPERM`, and `inotify_add_watch` `ESTALE`, on a name that another node replaces

Open. A tester (a model) showed it with `names/replaced-file-false-errors`, in about 5% and 3% of the calls.

**Cause,** inferred: the inode is deleted between its LOOKUP and the GETATTR of the permission check. The kernel repeats neither call.

**Rejected on paper.** Answering that GETATTR from the LOOKUP: a non-owner's check also reads the ACL, which is gone, and `stat` would show attributes of a deleted file. Pinning the inode in every LOOKUP would make each replaced file an orphan.
