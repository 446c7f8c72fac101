# Some forms of `umount` commit nothing while another namespace has the file system

Script and test: `clients/umount-with-relative-path-skips-commit`. Found by a tester (a model).

**Open.** With a relative path, `--lazy` or `-c`, the command succeeds, and a crash then loses the changes since the last commit. 465e3c4 fails for the same three forms.

**Cause.** [The commit](operator-umount-skips-commit-with-other-mount.md) is part of a STATFS, which those forms do not send. They then equal [the system call](clients-umount-system-call-skips-commit.md). No fix has been attempted.
