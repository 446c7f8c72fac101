# Another node's append could land inside a `writev`

Found by a tester (a model) with `programs/vectored-append-tears-lines`: Node.js tore the lines of a shared log.

The kernel sends one WRITE for each 256 buffers, and the lock could be released between two. No field says that another follows. So any direct WRITE of 256 bytes to under 1 MiB may be
such a part. After one, a release keeps admitting writes until a thread of the mount has passed through the inode's kernel lock, which the caller holds for its whole call.

Reading the call from `/proc` was rejected: it would cost each write, and miss untraceable callers.

Test: the script. Cost: the hand-off of a file that is open for writing needs a thread.

**Not covered:** a call that takes over an eighth of a lease, and a mount that no path reaches. A `readv` of over 256 buffers holds no kernel lock, and is atomic only for each 256.

## A wait cycle that tore records again

The script failed in 1 of 10 copies under load, and the release had timed out. Short rounds on new files showed it more often: 5 of 593 rounds stalled for 1.25 s, and 2 of them tore a record.
The first guesses were a starved caller and a wait for credit. Timing each step of the WRITE showed neither.

Another node's `open` revokes the lock down to shared. Until the invalidation starts, `get_lock_mode` already returns that mode. A WRITE in that moment took it for a finished downgrade, and
asked for the exclusive lock to start a time slice. That waits for the release, which was waiting for the rest of the `writev`. Such a WRITE now skips that step, since it still has the lock.
Afterward 0 of 1,152 rounds stalled. Test: `programs/remote-open-tears-vectored-append`, which failed 4 of 4 times before, on a loaded host.
