# `access` uses an old mode on an inode that its mount cannot refresh

Open. It is what remains of [`names/open-uses-old-mode`](names-open-uses-old-mode.md), and `names/access-uses-old-mode` shows it.

No request follows the check of `access` or `chdir`, or any denial, and its GETATTR does not say which access is checked. So the mount cannot repeat it. Failing that GETATTR would also fail `stat` and permitted calls.
`getxattr` and callers with the uid 0 are not checked again either.
