# A late `mkdir` reply undid another node's rename for `getcwd` and `..`

A tester (a model) showed it with `names/late-mkdir-reply-moves-directory-back`, which is also its test.

The kernel applies a MKDIR reply as it does a LOOKUP reply, by moving any dentry that the directory already has. An update of a directory's path waited only for the
threads with such a LOOKUP reply. It now waits for the creator too, for at most an eighth of the lease.
