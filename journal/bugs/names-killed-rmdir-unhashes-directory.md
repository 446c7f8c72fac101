# Killing a waiting `rmdir` or `rename` broke `getcwd` and detached mounts

A tester (a model) showed it with `names/killed-rmdir-unhashes-directory`, which is also its test.

The mount answered an aborted request with `EINTR`, after which the kernel invalidates the dentries of an UNLINK, RMDIR or RENAME. These now get `ECANCELED`, which
the dying caller never sees. If the change was applied, the next lookup finds that out, since names have no TTL.
