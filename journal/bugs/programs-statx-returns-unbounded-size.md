# `statx` without a basic field in its mask reports a size near 2^63

Script: `programs/statx-returns-unbounded-size`. A tester (a model) found it. It is open: no FUSE daemon can fix it and keep the other promises. A caller that requests `STATX_SIZE` gets the right size.

**Proof**, from Linux 6.12.

1. `fuse_update_get_attr` masks the request with the basic fields and `STATX_BTIME`. If nothing remains it sends no request, even with `AT_STATX_FORCE_SYNC`, and `generic_fillattr` copies `i_size`.
2. `vfs_getattr_nosec` has already put `STATX_SIZE` into the result mask. `fuse_getattr` clears that only for a process that may not use the mount, and fails only after `fuse_make_bad`, which is permanent.
3. So the call is right only if `i_size` is the true size when another node's write returns, which V1 requires.
4. Only a notification or a reply changes `i_size`, and so only a running process of that mount. But the write may not wait for an idle or stopped reader (W21), nor be slowed for such values (V31).

So `i_size` is chosen before the write is known, and every choice is wrong for some write. The old size would be wrong here too, and would also give `filemap_splice_read` and `filemap_fault` a false end of file.

| Option | Outcome |
|---|---|
| Announce each size to the nodes that have the file open | [Built before 0.2.0, and removed](../kernel-file-cache.md): an idle descriptor slowed a writer 10 times, and a stopped reader stalled it for a lease |
| Restore the size right after each release, as was tried for [limited appenders](programs-append-gets-sigxfsz.md) | It breaks W21, and leaves a race: `statx` takes no lock of the inode, so nothing holds it back until the restoration |
