# With `index=on`, overlayfs took two links for two files, and undid a synced write

A tester (a model) found it with `names/overlay-index-loses-synced-write`, in [the refusal of origin handles](names-overlay-copied-file-estale-after-remount.md).

**Cause.** With a stale origin, overlayfs skips its index. Each link then has its own inode, locks and copy-up, and the second copy-up overwrote the first one's data.

**Fix.** The mount refuses the handle only of a file with one link. **Test.** The script.

**Cost, open.** With `index=on`, the copy of a file with several links gives `ESTALE` again from Linux 6.16: `names/overlay-linked-copy-estale-after-remount`, an expected failure. A file has no reference to its names, so the mount cannot
give the kernel a connected dentry first.
