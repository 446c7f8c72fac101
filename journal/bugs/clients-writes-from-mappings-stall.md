# Two nodes that wrote from mappings of each other's file waited for a timeout

Found by a tester (a model) with `clients/writes-from-mappings-stall`, which is also the test.

A regression from [the wait for a `writev`](programs-vectored-append-tears-lines.md). The next write held the inode's kernel lock while its buffer's fault waited for the other node. A release that has waited
10 ms now reads the last writer's system call, and stops waiting if that is `write` or `pwrite`.

**Not covered:** the same cycle with `writev` or an untraceable writer still ends after an eighth of a lease.
