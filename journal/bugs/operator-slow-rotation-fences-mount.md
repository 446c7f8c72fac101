# A mount that got its new credentials late lost its uncommitted writes

Part of K16. In `operator/slow-rotation-fences-mount`, one mount gets its file three leases after the others, and lost an uncommitted write that another mount read.
The case without a waiter has [its own entry](operator-slow-rotation-fences-unawaited-mount.md).

**Cause.** `Transport::replace_credentials` ends every connection and refuses the old credentials, since they may have leaked. To the servers and stores, that mount is cut off, and a reader must not wait for it for over 1.1 leases.

**Rejected.** Any path for the late mount's writes is also open to the holder of a leaked `client.pem`. One commit before the switch would lose the next write.

**Fix.** The fence stays, but has no write to lose. Before it replaces a file, `credentials rotate` sends `AnnounceRotation` under the old credentials, and waits until each client has committed.
From then on a mount commits each change before it returns, and every client has no commit interval. That ends at the first renewal under new credentials, or after an hour.

**Two mistakes in the fix,** found by a tester (a model). It did not wait for a client that was reconnecting (`operator/rotation-skips-reconnecting-mount`), and a command that could not write its files had already
slowed every mount (`operator/failed-rotation-slows-mounts`). It now waits for every registered client, and makes a trial write first. Keeping those files during the wait left them behind after Ctrl-C (`operator/interrupted-rotation-leaves-key-files`).

**Limits.** The fence still takes file locks (`operator/slow-rotation-loses-file-lock`), unwritten stores through a mapping, and a library client's latest changes. If no leader accepts the old credentials, the command warns and rotates without the announcement.

**Tests.** The script, and `operator/slow-rotation-loses-later-writes`, in which the previous build lost all 55,765 acknowledged bytes.
**Cost.** One commit for each change during a rotation. The command waits for up to 10 s. The wire protocol changes.

**Replaced.** A rotation now [keeps the old credentials valid](../credential-rotation.md), which removes those limits.
