# After a read-only remount, even a refused one, each change waits for its commit

**Fixed** by [one kind of mount](../one-kind-of-mount.md). The scenario now passes; the rest describes the earlier builds.

Script: `clients/refused-remount-makes-changes-slow`. Found by a tester (a model), who measured a 30th to a 55th of the rate of files on a loaded machine.
A cost of [the unmount hook](clients-umount-system-call-skips-commit.md), which is kept because the bug before it lost data.

**Cause.** `reconfigure_super` ends the pins of a superblock before it checks for writers. The mount logs the end of its hook, and only a new mount has one again.

No fix was attempted. A new hook would count as a writer and a user of the live mount while it starts, so it could make that remount or an unmount fail with `EBUSY`.
