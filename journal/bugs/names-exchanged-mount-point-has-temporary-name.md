# `getcwd` returns a temporary name while another node exchanges two mount points

Open. It is what remains of [`names/getcwd-returns-temporary-name`](names-getcwd-returns-temporary-name.md), and `names/exchanged-mount-point-has-temporary-name` shows it.

**Cause.** The kernel refuses the mount's own exchange if one of the two directories is itself a mount point, if the mount is read-only, or if its user may not write the parents.
One dentry is then moved aside, to a 256-byte name that can name no other file. The alternative is to detach its mounts.

**Not tried.** Making the call from an empty mount namespace, which would help only in the first case.
