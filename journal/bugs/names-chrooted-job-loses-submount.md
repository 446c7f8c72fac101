# Another node's rename detached the mounts of a job under `chroot`

Script: `names/chrooted-job-loses-submount`, which is also its test. Found by a tester (a model). The job's bind mount was gone after the first rename.

**Cause.** The mount [protects submounts](names-remote-rename-detaches-mounts.md) that it finds in the `mountinfo` of one process per namespace. That file omits every mount outside the process's root, here the file system's own.

**Fix.** A thread enters each other namespace, and reads the table from its root. Without `CAP_SYS_ADMIN`, the process's table is used as before.

**Cost.** One thread per scan, if there is another namespace.
