# Unmounting a new bind mount or a namespace's copy commits nothing

**Closed, and its scenario removed:** ext4 does the same. See [one kind of mount](../one-kind-of-mount.md).

Script: `clients/umount-of-copy-skips-commit`. It is what remains of [`clients/umount-system-call-skips-commit`](clients-umount-system-call-skips-commit.md), and a model found it while fixing that.
The original mount stays in service, and commits within `commit_interval`. `umount ABSOLUTE_PATH` by root commits in its STATFS.

**No request can cover it.** `clone_mnt` calls no file system, and gives the copy an empty `mnt_pins` list. `cleanup_mnt` waits only for those pins and for the last `deactivate_super`.
So a copy can be made and unmounted without a request. The same holds for `umount --lazy` while a file is open, since `cleanup_mnt` then runs at the last close.
Only [a commit of each change on every mount](../synchronous-commits.md) would find nothing uncommitted. A local file system does not sync then either.
