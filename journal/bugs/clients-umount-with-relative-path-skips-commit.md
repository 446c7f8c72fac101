# Some forms of `umount` committed nothing while another namespace had the file system

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

Script and test: `clients/umount-with-relative-path-skips-commit`. Found by a tester (a model).

With a relative path, `--lazy` or `-c`, the command succeeded, and a crash then lost the changes since the last commit.

**Cause.** [The commit](operator-umount-skips-commit-with-other-mount.md) was part of a STATFS, which those forms do not send.

**Fix and cost.** Those of [the system call](clients-umount-system-call-skips-commit.md).
