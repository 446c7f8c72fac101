# On a read-only mount, `getcwd` returned a temporary name during a remote exchange

It remained of [`names/exchanged-mount-point-has-temporary-name`](names-exchanged-mount-point-has-temporary-name.md). A model showed it with `names/read-only-exchange-has-temporary-name`, in a quarter of the calls. That script is its test.

**Cause.** Only `vfs_rename` calls `d_exchange` for FUSE, and `mnt_want_write` refuses it on a read-only superblock. So one dentry was moved aside, to a 256-byte name that can name no other file.

**Fix.** After that refusal, the thread remounts a copy of the mount as writable in a namespace of its own, repeats the exchange, and makes the superblock read-only again.
Every other mount keeps its own read-only flag meanwhile, and the mount process refuses changes in any case.

**Cost.** Each such exchange drops the mount's unused dentries. During it, a change that also lacks permission can fail with `EACCES` instead of `EROFS`.
A tester (a model) saw that the superblock stays writable if a removed file is open, so that lasts until the next mount. Every change is still refused.

A mount by a user other than root can neither remount nor unshare. It still uses the temporary name if it is read-only, or if `may_delete` refuses that user.
