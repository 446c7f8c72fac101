# Refreshing the kernel's permissions without privileges

The first refresh ([audit.md](audit.md)) reached an inode with `open_by_handle_at`, which needs `CAP_DAC_READ_SEARCH`. With that capability and
`CAP_DAC_OVERRIDE` removed from one mount, `permission_change_applies_at_once_on_a_writing_node_without_capabilities` was wrongly denied an `open`.
The kernel source read was 6.12, and a later `fs/fuse/dir.c`. The tests ran on 7.3, as root without those capabilities, not as another user.

| Option | Outcome |
|---|---|
| Answer with `ESTALE`, so that the kernel retries | Rejected: `fstat` and `fchdir` do not retry, and send the same GETATTR |
| Order replies and invalidations so that none is discarded | Rejected: the kernel samples the version before it queues the request. A check through a descriptor has no earlier request at which writes could be stopped |
| Walk the real path | Rejected: a lookup without a dentry takes the parent's lock, which the waiting caller may hold. A file may have no path |
| A reserved name in the root | Rejected: the same lock, for callers in the root |
| **Files: a temporary alias in a directory that exists only in the kernel's cache** | Takes no lock that a caller can hold |
| The same for directories | Impossible: `d_splice_alias` would move the one dentry, and break `getcwd` |
| **Directories: the kernel's cached path**, answered from the mount's own table | Only revalidations, which take no lock. Below an unsearchable ancestor, it starts at `/proc/TID/cwd` or `fd` |

Root mounts use the same code. Their first run with it took over 60 s. In legacy mode each refresh ran into its 2.5 s timeout: after applying a new
mtime, the kernel waits for a page that the delayed write has locked. A write now waits 10 ms at most, and both tests together take 10 s.

## The owner check sends no request

`setattr_prepare` and the sticky bit check read `i_uid` however old it is. Found by reading, then reproduced by `owner_check_follows_a_remote_chown`:

- The previous owner could still `fchmod` a descriptor. The mount now repeats the check in SETATTR.
- The new owner's `chmod` failed with `EPERM` while the name was cached. A cached name now also expires when its inode is revoked.

## What remains

- The new owner is refused through a descriptor or `.`, until something refreshes the inode. No request precedes that refusal, so the `chown` itself
  would have to wait for every mount that holds the inode. That is possible, as for renamed directories, and was not built.
- A file cannot be refreshed if the mount's user may not search the root directory.
- A SETATTR or LINK reply is applied unconditionally. If its caller gets no CPU time during a whole remote `chmod` and refresh, a check that
  overlaps its resumption sees the old mode. This was not reproduced.
