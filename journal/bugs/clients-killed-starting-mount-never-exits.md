# A mount process that was killed while it started never finished exiting

Script and test: `clients/killed-starting-mount-never-exits`. Found by a tester (a model). A regression from [the unmount hook](clients-umount-system-call-skips-commit.md).

**Cause.** The process had a descriptor of its detached mount while the watchdog was running. The thread that closed it waited for the reply to DESTROY. If that thread was the watchdog's parent, the watchdog
kept the connection open and got no signal.

**Fix.** The watchdog starts after the mount is attached and that descriptor is closed. Requests wait until then. **Cost.** None.
