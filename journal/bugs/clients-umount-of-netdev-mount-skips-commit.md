# `umount` of a `_netdev` mount commits nothing while another namespace has the file system

Script and test: `clients/umount-of-netdev-mount-skips-commit`. Found by a tester (a model).

**Open.** 465e3c4 fails too. The cause is probably that of [the other forms](clients-umount-with-relative-path-skips-commit.md): the command sends no STATFS for a mount with user-space options. No fix has been attempted.
