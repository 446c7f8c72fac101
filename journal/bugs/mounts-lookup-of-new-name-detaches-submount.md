# A lookup of a renamed directory's new name unmounted everything below it

A tester (a model) showed it with `mounts/lookup-of-new-name-detaches-submount`, which is also its test. It came with the TTLs of directories.

**How it showed.** A thread resolved a directory with `realpath`. After a rename, it read a file of a tmpfs below the new name, and the tmpfs was gone. With a file, `/proc/PID/exe` ended in `(deleted)`.

**Cause.** Two consecutive lookups that find one inode [may be those of a rename](history-racing-renames-both-succeed.md), so the second got `ESTALE`. With a TTL on the parent, no GETATTR separates two calls.
That LOOKUP revalidated a current dentry, and after any such error the kernel calls `d_invalidate`.

**Fix.** The LOOKUP succeeds if it cannot be a rename's target (`may_be_rename_target`):

| Inode | Evidence |
|---|---|
| A directory | The kernel is revalidating its dentry. It has only one, and a rename's locks keep that at the source |
| A file | The system call is no rename. A file can have an old dentry at the target, so a revalidation proves nothing |

Rejected: restarting at the next request, as for an old name. A rename whose two names have one inode sends none.
The other restarts of a LOOKUP were read again. Each either answers no current dentry, or first looks for submounts.

**What remains.** A thread whose last request found a file's old name, and whose next call renames that file's new name, still unhashes that dentry. The request does not say whether it is for a source or a target.

**Cost.** One read of `/proc` where the call used to be restarted.
