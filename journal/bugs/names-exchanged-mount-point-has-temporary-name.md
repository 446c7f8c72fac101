# `getcwd` returned a temporary name while another node exchanged two mount points

It remained of [`names/getcwd-returns-temporary-name`](names-getcwd-returns-temporary-name.md). A model showed it with `names/exchanged-mount-point-has-temporary-name`, which is its test.

**Cause.** `vfs_rename` refused the mount's own exchange, because one of the two directories was a mount point in the caller's namespace. One dentry was then moved aside, to a 256-byte name.

**Fix.** After `EBUSY`, the thread enters a private mount namespace, detaches its mounts, and repeats the call through the descriptors of the parents. [Read-only mounts remain open](names-read-only-exchange-has-temporary-name.md).

**Cost.** Such an exchange copies the mount table.
