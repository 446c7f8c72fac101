# An unmount waits for a stopped mount process although another namespace has the file system

**Fixed** by [one kind of mount](../one-kind-of-mount.md). The scenario now passes; the rest describes the earlier builds.

Script: `clients/lazy-umount-of-stopped-mount-hangs`. Found by a tester (a model). A regression from [the unmount hook](clients-umount-system-call-skips-commit.md), which is kept because the bug before it lost data.

**Cause.** `acct_pin_kill` waits uninterruptibly for the hook file's requests, and their timeout runs in the stopped process. Continuing or killing that process ends the wait.

No fix was attempted. The watchdog cannot answer only those requests, since a read of the device returns any.
