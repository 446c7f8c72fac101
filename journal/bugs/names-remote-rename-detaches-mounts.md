# Another node's rename of a directory detached the mounts below it

A tester (a model) showed it with `names/remote-rename-detaches-mounts`, which is also its test.

A revalidation of the old name got `ENOENT`. The kernel then unhashes the dentry, even if it has moved meanwhile, and detaches the mounts below it.

| Option | Outcome |
|---|---|
| Move the dentry before the reply | Rejected by reading: the kernel invalidates the dentry that it asked about, wherever it is |
| Reply with `EINTR` or `ENOMEM`, which leave the dentry alone | Rejected: the caller gets that error |
| **Confirm the old name, and fail the following GETATTR with `ESTALE`** | The kernel repeats the call, which waits for the move (`directories/submounts.rs`) |

Calls that send no GETATTR for the directory, such as `mkdir` and an `O_PATH` open, see the old name until the dentry has moved. So does a call that cannot be restarted.
That ends before the rename returns, but another node may already have seen the new name. So the mount does this only if `mountinfo` shows a mount below the directory in some namespace.

A LOOKUP does not say whether it is a revalidation. After the dentry has moved, only the caller's kernel stack tells, which only root can read. Other users' mounts
are protected until the move, but not during it.

An exchange needs no racing process: the mount's own lookup of one directory's new name invalidates the other. That one now moves to a temporary name first.
The first version still lost a mount in `posix::submounts`, because it ignored a late revalidation whose name had a new directory.

Cost: a scan of `/proc` when a lookup meets a moved directory.
