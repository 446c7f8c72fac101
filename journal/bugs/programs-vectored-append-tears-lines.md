# Another node's append could land inside a `writev`

Found by a tester (a model) with `programs/vectored-append-tears-lines`: Node.js tore the lines of a shared log.

The kernel sends one WRITE for each 256 buffers, and the lock could be released between two. No field says that another follows. So any direct WRITE of 256 bytes to under 1 MiB may be
such a part. After one, a release keeps admitting writes until a thread of the mount has passed through the inode's kernel lock, which the caller holds for its whole call.

Reading the call from `/proc` was rejected: it would cost each write, and miss untraceable callers.

Test: the script. Cost: the hand-off of a file that is open for writing needs a thread.

**Not covered:** a call that takes over an eighth of a lease, and a mount that no path reaches. A `readv` of over 256 buffers holds no kernel lock, and is atomic only for each 256.
