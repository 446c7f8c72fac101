# Another node's rename unmounted a job's tmpfs

A tester (a model) showed it with `programs/remote-rename-detaches-submount`, which is also its test.

The cause and the fix are those of [`names/remote-rename-detaches-mounts`](names-remote-rename-detaches-mounts.md).
