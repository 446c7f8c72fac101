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

Through an open descriptor, `..`, the mount's root or `/proc/self/cwd`, no request precedes the new owner's refusal. So the `chown` has to wait.

| Option | Outcome |
|---|---|
| Size watches | Rejected: they cover only regular files that are open for reading |
| Refresh every inode that a kernel has cached | Rejected: each refresh forces a commit, so `chown -R` after a remote `ls -lR` would commit once per file |
| **The rounds of renamed directories** | A regular file is announced only if its exclusive grant listed it as open, and only to the clients that have it open |

Directories and FIFOs are used without a reported open. Each costs a round like a rename, unless its lock has never left its creator.
A change of group is announced too, because the kernel clears the setgid bit by its copy of the group. OPEN and OPENDIR compare the permissions
again, since a `chown` between the lookup and the open notifies nobody. The tests are in `posix/owners.rs`.

## An unsearchable root

The alias directory is below the root. A descriptor of it would keep the mount busy, and a false mode for the root would apply to every caller.
The last resort is now the working directories and descriptors of every process in `/proc`.

## A mount point that has moved

Every walk started at the path given to `mount`. After a rename of its parent and an outage, open files gave `ENOTCONN` and `SIGBUS`, and `..` ignored remote renames.

| Option | Result |
|---|---|
| Hold a descriptor of the root | `umount` would fail with `EBUSY` |
| Hold a detached clone (`open_tree`) | Needs privileges, and keeps the connection alive, so the process would not notice an unmount |
| Hold a descriptor of the mount point's parent | Covers renames, but not a moved, covered or lazily unmounted mount |
| **One lazy list of start paths**: the original path, the mount table, the links in `/proc` | Reads nothing more while the original path works. It replaced the separate fallback for unsearchable directories |

`fuser` unmounts by the original path, so SIGTERM now unmounts by the mount's id and current path.

Any caller could `stat` the alias directory, because its dentry never expires. Refusing a revalidation would remove that dentry, so its name is now random.

## Late SETATTR and LINK replies

The kernel applies them unconditionally. A refresh now waits for such a reply, as a raise of the size does, and a reply reads the permissions again if a
refresh started during its request. LINK had no such protection for the size either.

A `chown` that waits makes this race common: without the fix, three concurrent `fchown`s left the kernels with the owners 3, 4 and 3 in the second round.
The first fix still failed once in eight runs, in round 0, whose winner restored the initial owner. That mount found its copy current and started no refresh,
so its own pending reply was not read again. A notification now always counts as a refresh, and half of the test's rounds have that shape.

## What remains

- An `O_PATH` descriptor, and a `chdir` that overlaps the `chown`, keep the old owner until a `stat` or permission check. Neither sends an open.
- Below an unsearchable root, an inode that no process in `/proc` has open, or as its working directory, cannot be refreshed.
- The wait for a caller that gets no CPU time ends after an eighth of the lease. Without that limit, one frozen process would block other nodes.
