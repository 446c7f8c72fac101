# `umount` and `syncfs` wait for the commit

At 5523b82, 200 files were written, `umount` or `sync -f` returned 0, the mount's process was killed, and no file survived. For the type `fuse`
the kernel sends no DESTROY, and no SYNCFS before protocol 7.47.

| Option | Outcome |
|---|---|
| A helper, `/sbin/umount.fuse.logmerge` | Not built. It needs the package, and misses `umount(2)`, `umount -i` and `syncfs` |
| Keep a descriptor of the mount while anything is uncommitted | Not built. `umount` would fail with `EBUSY` instead of waiting |
| **The type `fuseblk`, on an empty loop device** | `umount` waits for the reply to DESTROY on every kernel. `syncfs` is forwarded from Linux 6.18 on |

The backing file is an empty `memfd`, and `LO_FLAGS_AUTOCLEAR` detaches the device with its last user, so no code cleans up.

## What else `fuseblk` changes

From the source of Linux 6.12 and 7.2:

| Change | Response |
|---|---|
| The source in the mount table is the device's path, which `mount -a` would not match with `/etc/fstab` | The path is the relative name `logmerge`, in a detached `tmpfs` that is the mounting thread's working directory |
| The wait for DESTROY cannot be killed. A killed process that was unmounting itself would keep `/dev/fuse` open and wait forever | That thread first gives up its descriptors |
| Older kernels send RELEASE synchronously, and that wait cannot be killed either | RELEASE is answered before it waits for the release of file locks |
| The device's major number is not 0, and is part of the name in `/sys/fs/fuse/connections` | The watchdog uses both numbers. The minor alone could name another file system |
| `sync(2)` also sends SYNCFS, and ignores its error | It commits, but does not use up the one report of a loss |

A root that has no loop device is refused, since a silent fallback would bring the loss back. `--no-loop-device` accepts it.

## The end of one of several mounts

DESTROY comes only with the last mount of a superblock. `cleanup_mnt` in `fs/namespace.c`, which the unmounting thread runs for each mount, can wait for one other thing: the mount's pins.

| Option | Outcome |
|---|---|
| Commit in the STATFS of a thread named `umount` | Misses the system call and most forms of the command. Kept for bind mounts and copies |
| Watch the mount table | Not built. The event does not delay the caller |
| A second file system at the same mount point in a slave namespace, whose DESTROY follows by propagation | Not built. It needs a shared parent mount |
| **Process accounting** | `acct_on` in `kernel/acct.c` pins the mount of its file without making it busy. `acct_pin_kill` waits for `close_work`, which flushes that file |

Accounting belongs to a PID namespace, and ends with its first process. So an idle process in a new namespace turns it on, and the host's accounting is unaffected.
The mount is attached only afterward. No program can then meet it busy or without the hook, and the hook's requests need no cluster.

## `syncfs` before Linux 6.18

`sync_filesystem` ends with `sync_blockdev`, and `sync(2)` with `sync_bdevs`. Both write the device's dirty pages, and wait for them. So on those kernels the mount process serves the loop device's backing file,
and keeps one page dirty. It handles the write of that page by dirtying a second one, committing, and then replying.

| Choice | Reason |
|---|---|
| A second FUSE connection | The device is needed before the mount, and a backing file on that mount would keep it alive |
| Two pages, 1 GiB apart | Writeback can hold a page's lock while it waits for that page's earlier write |
| The device stays open | `sync_bdevs` holds the mutex that `open` needs |
| A thread without other descriptors has it | The last close writes the page, and must not keep `/dev/fuse` open in a killed process |
| The write reports no lost change | It can come from a flusher thread |

`setarch --uname-2.6` selects this device on any kernel.
