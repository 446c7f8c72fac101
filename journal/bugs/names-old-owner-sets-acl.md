# A previous owner took a file back after a remote chown

Found by a tester, a model. The test is the scenario `names/old-owner-sets-acl`.

**Symptom.** Through an `O_PATH` descriptor, the previous owner set the ACL and the times, and from a new user namespace the mode.

**Cause.** The kernel checks its old copy of the owner. The mount repeated that check only for some SETATTR requests, in a separate operation, and accepted a capability of any user namespace.
In general, every check by the kernel precedes the operation's locks.

**Fix.** `permissions.rs` in `logmerge-fs` repeats each check inside the operation:

| Operation | Checks |
|---|---|
| `create`, `mknod`, `mkdir`, `symlink`, `link`, `O_TMPFILE` | Write and search access to the parent; the group, for a setgid file |
| `unlink`, `rmdir`, `rename` | The same access to each parent; the sticky bit; write access to a directory that changes its parent |
| `chmod`, ACLs, explicit times | Ownership; the group, for the setgid bit |
| `chown` | Ownership and the new group, or `CAP_CHOWN` |
| Setting both times to now | Ownership or write access |
| `user` xattrs | Write access; ownership of a sticky directory |
| `open`, `truncate`, writes, the source of a `link` | None: a local file system does not check them under the inode's lock either |

For access and the sticky bit, the kernel's result stands if the operation finds the inode and permissions that the thread's last reply had. Otherwise, and always for ownership,
the credentials in `/proc` decide. A capability counts only if the caller's user namespace maps the inode's ids. Uid 0 is not checked again.

**Rejected.** Always using `/proc`: it does not show the credentials that overlayfs substitutes. Restarting the call with `ESTALE`: calls on a descriptor are not restarted, and others only once.

**Tests.** Also `tests/library/permissions.rs` in `logmerge-fs`, for the gaps that have no scenario.
