# The old name of a directory with submounts was found during its rename

It was a cost of [keeping the submounts](names-remote-rename-detaches-mounts.md). A model showed it with `names/old-name-found-during-rename`, which is its test.

**Cause.** `mkdir` and an `O_PATH` open send no request after their LOOKUP, and any reply to that but the directory, `EINTR` or `ENOMEM` detaches the mounts.

**Fix.** A walk checks the parent's permissions before it finds the dentry. If another node has requested a move of a child with submounts, and has applied it, that GETATTR waits until the dentry has moved (`directories/requested_moves.rs`).
A walk that passes earlier overlaps the rename, so it may find the old name.

This had been rejected on paper, because a delayed caller may hold the parent's kernel lock, which the move needs. `link_path_walk` holds none, so root's mounts delay only such callers. Other mounts cannot read the stack, and delay all.

**Cost.** Those walks wait for the move, at most for an eighth of the lease, after which they may find the old name. On a mount by another user, a caller that holds the lock delays the move for that time.
