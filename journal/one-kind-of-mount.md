# One kind of mount

At 0a3338e a mount had three commit policies, an `unmount-hook` process, a fallback for each missing capability, and four tables for overlay upper layers. They caused 15 rows of the known issues.
One bind mount also made a whole node commit every change, silently, for a guarantee that ext4 does not give. A node's credentials give access to all data, so a mount without root protected nothing.

## Decision

| Subject | Now | Rejected |
|---|---|---|
| Privileges | Root in the initial user namespace, with six capabilities and a loop device, or a refusal. `CAP_MKNOD` creates the device's node | A reduced mode: each fallback had its own wrong answers. Plain FUSE gets no SYNCFS on Linux 6.1, 6.12 or 7.3 |
| Unmounts | Only the last commits. `logmerge umount`, SIGTERM and `sync` always do | [The hook](unmount.md#the-end-of-one-of-several-mounts): it missed copies, ended at a remount, and made an unmount wait for a stopped process |
| A loop device that fails, before Linux 6.18 | The mount commits, and exits with status 1 | Serving on: `syncfs` would succeed without a commit |
| Overlays | `RENAME_WHITEOUT` fails with `EINVAL`, and the kernel then refuses an upper layer on a file system that revalidates dentries | Upper layers: overlayfs keeps using dentries without a name, and the mount had to guess their inodes from kernel stacks and the caller's memory |

The adapter and the library lost about 1,150 lines. Only a removal or rename by a user of `fcntl` locks still commits before its reply, since that is SQLite's commit point.

## A bind mount

`bench private --threads 1 --warmup 1s --duration 4s` through one mount, with default settings and the dev profile, on a 32-core host with a load average of 35 to 60. The builds alternated. Each cluster ran without a
bind mount, with one, and without. No answer was wrong.

| Files/s | Without | With a bind mount |
|---|---|---|
| 0a3338e | 1,523 to 1,796 | 38, 36, 34 |
| One kind of mount | 1,515 to 2,022 | 1,360, 1,285, 1,634 |

The last cell looked like a remaining cost of 15%. It is the position in the sequence: in the opposite order, the runs with, without and with a bind mount gave 1,775, 1,700, 1,773; 1,651, 1,249, 1,521; and 1,121, 850, 921.

## ext4 does the same

On Linux 7.3, with ext4 on a loop device. The crash was `EXT4_IOC_SHUTDOWN` without a flush of the log, followed by a remount.

| Trigger | Result on ext4 |
|---|---|
| Write a file, unmount a bind mount, crash | The file is gone |
| The same with another namespace's copy, or with `umount --lazy` and an open file | The file is gone |
| Control: `sync -f` instead of the unmount | The file has its data |
| A crash during `pwritev` calls of 1,000 buffers, on 12 files | 6 files mix two calls |
| No crash: `pread` during such calls, on the host's ext4 | 5,333 of 18,778 reads mix two calls |

## Wrong guesses

- **"Only a mount without privileges cannot reach an inode."** `caller_refresh.rs` existed for that case. But if only a bind mount of a subdirectory remains, as in a container after the host's unmount, no path leads to the alias
  directory either: at 0a3338e, 200 of 200 refreshes failed in `names/bind-mount-uses-old-mode`. The walk now starts at the root's file handle as a last resort. None fails, and that file could go.
- **"All of `anonymous_dentries.rs` serves upper layers."** Before Linux 6.16, overlayfs also revalidates the nameless dentry of a lower file's origin. That branch stays, in `lookups.rs`.
- **"Start the watchdog first, and walk to the alias directory before the mount is attached."** The walk has to precede the attachment, or `umount(2)` gets `EBUSY` in the first milliseconds. But a watchdog must not run while the process has a
  descriptor of the mount (`clients/killed-starting-mount-never-exits`). So the walk's requests, which cache no page, are answered before the watchdog starts.
- **"That order has no other effect."** A FUSE thread [maps its buffer](intermittent-failures.md#eio-from-a-killed-mount) at its first request, and the watchdog's `fork` then made those pages copy-on-write.
  `writes_to_a_killed_mount_fail_with_a_connection_error` failed in 8 of 8 runs, until the mapping waited for the watchdog.

## Not built

| Idea | Why not |
|---|---|
| Open every file by its handle, and drop the alias directory | From reading: the handle yields the file's real dentry, so the mount's own opens and size corrections would send `inotify` events to the parent's watchers |
| Walk in a detached clone, so that `umount(2)` never gets `EBUSY` during a remote rename | The user's unmount would then not be the last, and would return without a commit. That call sends no request before `propagate_mount_busy`, so `names/umount-busy-during-remote-rename` stays a known issue |
| Stable inode numbers for an overlay's copies | With default options they change even if the kernel has the lower file cached: `ovl_lower_uuid_ok` ignores the origin on a file system without a UUID |
