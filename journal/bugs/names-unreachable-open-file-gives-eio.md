# An open file gives `EIO` after a remote `chmod`, if its mount cannot reach it

**Fixed** by [one kind of mount](../one-kind-of-mount.md). The scenario now passes; the rest describes the earlier builds.

A model found it while fixing [opens that used an old mode](names-open-uses-old-mode.md).
In `names/unreachable-open-file-gives-eio`, the mount process lacks `CAP_DAC_OVERRIDE`, `CAP_DAC_READ_SEARCH` and `CAP_SYS_PTRACE`, and its root has another owner and mode 700.
After another node's `chmod` of an open file, both `read` and a second `open` fail. They succeed without the `chmod`, or with mode 755 on the root.

**Cause.** To restore the kernel's size of the file, the mount must open the inode, from its root or through the caller's `/proc` entries. Both are denied: `restore size failed: no path reaches the inode`.

No fix was attempted.
