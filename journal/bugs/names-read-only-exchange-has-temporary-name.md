# On a read-only mount, `getcwd` returns a temporary name during a remote exchange

Open. It is what remains of [`names/exchanged-mount-point-has-temporary-name`](names-exchanged-mount-point-has-temporary-name.md). A model showed it with `names/read-only-exchange-has-temporary-name`, in a quarter of the calls.

Only `vfs_rename` calls `d_exchange` for FUSE, and `mnt_want_write` refuses it on a read-only superblock in every namespace. `may_delete` refuses it if the mount's user may not write the parents. A lookup moves a dentry only to a free name.
So one dentry is moved aside, to a 256-byte name that can name no other file. The alternative is to detach its mounts.

**Not tried.** A writable superblock under a read-only mount, of which root could make a writable clone.
