# An AIO `fsync` failed with `EACCES` on a mount in a container

A tester (a model) showed it with `clients/aio-fsync-refused-in-container`, which is also its test.

A kernel thread sends that FSYNC. Its id is 0 outside the first PID namespace, and the mount refused such callers, because it tracks lost changes by thread.
It now attributes the FSYNC of any kernel thread to the thread that opened the file. Losses in the file itself are reported whoever submits it.
An AIO `fsync` of a directory is still refused in a container.

Cost: one read of `/proc` for each `fsync`.
