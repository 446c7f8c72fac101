# The old name of a directory with submounts is found during its rename

Open. It is a cost of [keeping the submounts](names-remote-rename-detaches-mounts.md), and `names/old-name-found-during-rename` shows it.

`mkdir` and an `O_PATH` open send no request after their LOOKUP, and any reply to that but the directory, `EINTR` or `ENOMEM` detaches the mounts.

**Rejected on paper.** Delaying the parent's permission checks from the move lock until the dentry has moved. A delayed caller may hold the parent's kernel lock, which the move needs.
