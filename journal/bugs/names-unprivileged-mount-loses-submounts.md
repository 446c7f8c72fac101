# On a mount by a user other than root, a lookup during a remote rename can detach submounts

Open. It is what remains of [`names/remote-rename-detaches-mounts`](names-remote-rename-detaches-mounts.md). A model showed it with `names/unprivileged-mount-loses-submounts`: 3 of 150 renames detached a mount.

Without the caller's stack, a revalidation that arrives after the dentry has moved looks like a new lookup. Since [walks wait for the move](names-old-name-found-during-rename.md), the script lost none of 150.
By the code, a thread that finds the dentry before the move, and whose LOOKUP arrives after it, still detaches the mounts.
