# On a mount by a user other than root, a lookup during a remote rename can detach submounts

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

It is what remains of [`names/remote-rename-detaches-mounts`](names-remote-rename-detaches-mounts.md). A model showed it with `names/unprivileged-mount-loses-submounts`: 3 of 150 renames detached a mount.
Since [walks wait for the move](names-old-name-found-during-rename.md), the script lost none of 150. By the code, a thread that finds the dentry before the move, and whose LOOKUP arrives after it, still detaches the mounts.

**No reply is right for both senders.** In `fs/fuse/dir.c`, `fuse_dentry_revalidate` and `fuse_lookup_name` build the same request with `fuse_lookup_init`: the parent and the name, and nothing about the dentry.
Only root can read the stack that tells them apart.

| Reply for the old name | A late revalidation | A new lookup |
|---|---|---|
| The moved directory | Keeps the mounts | `d_splice_alias` moves the dentry back to the old name |
| `ENOMEM` or `EINTR` | Keeps the mounts, and the call fails with that error | Fails with that error instead of `ENOENT` |
| Any other | Returns 0, so `d_invalidate` detaches the mounts | Correct |
