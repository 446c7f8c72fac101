# A mount without `CAP_SYS_CHROOT` detached containers' submounts

A tester (a model) showed it with `mounts/mount-without-chroot-capability-detaches-submounts`, which is also its test.

**How it showed.** The mount had exactly the documented capabilities. A container's tmpfs was unmounted within 13 renames of its parent by another node.

**Cause.** The scan for submounts enters each mount namespace, which needs that capability. It took an unreadable table for an empty one. So it did when the namespace's first process had just exited, or no thread could be started.

**Fix.** If any table is unreadable, every directory counts as having submounts.

Rejected: requiring the capability, which would stop mounts that follow the manual; and the process's own `mountinfo`, which [omits the mounts outside its root](names-chrooted-job-loses-submount.md).

**Cost.** Without the capability, on a host with other mount namespaces, a lookup that races a remote rename always takes the slower path for submounts.
