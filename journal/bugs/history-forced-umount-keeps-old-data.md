# After `umount -f`, mappings and `sendfile` return old data

Script: `history/forced-umount-keeps-old-data`, by a tester (a model). It is still open, and no fix was built.

**Cause.** `umount -f` aborts the connection even if the unmount fails. The abort drops no page, and the kernel refuses every later notification and `open`. The mount gets no request before it.

| Option | Why not |
|---|---|
| Keep the client's locks until the files are closed | No RELEASE arrives any more. One forgotten process would block every other node, and an operator uses `umount -f` to end such waits |
| Take a user's descriptor with `pidfd_getfd`, and drop the pages through it | `POSIX_FADV_DONTNEED` spares mapped pages, and nothing can raise the size |

Killing the mount process before `umount -f`, and letting its watchdog finish, leaves no old data.
