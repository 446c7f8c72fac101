# `umount` of a `_netdev` mount committed nothing while another namespace had the file system

Script and test: `clients/umount-of-netdev-mount-skips-commit`. Found by a tester (a model).

**Cause.** The command sends no STATFS for a mount with user-space options, as in [the other forms](clients-umount-with-relative-path-skips-commit.md).

**Fix and cost.** Those of [the system call](clients-umount-system-call-skips-commit.md).
