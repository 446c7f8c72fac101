# The last process of a mount namespace waited forever for its own DESTROY

A tester (a model) showed it with `programs/killed-mount-hangs-in-namespace-exit`, which is also its test.

After SIGKILL, the mount process or its watchdog stayed in `fuse_conn_destroy`, and `sync` on the host waited for it.

An exiting thread defers both the release of its files and the unmounts of its namespace, and the kernel runs that work in reverse order. So the
`fuseblk` mount sent DESTROY while the same thread still had `/dev/fuse` open.

| Option | Outcome |
|---|---|
| Close the device before the exit | Not built: SIGKILL skips it |
| Keep the holders of the device in another namespace | Not built: a copy of the namespace would keep every other mount alive |
| **Keep a descriptor of `/proc/self/ns/mnt` beside the device** | The namespace then ends while the files are released, and its unmounts run after all of them |

Cost: one descriptor in each process.
