# A remount failed because the previous process still had the metrics address

A tester, a model, saw `umount DIR && mount DIR` fail with `Address already in use` in 2 of 10 runs. `operator/remount-finds-metrics-address-in-use` shows it without the race.

**Cause.** `umount` returns before the process exits and closes its listener.

**Fix.** A mount retries the bind for three leases. Closing the listener before the reply to `FUSE_DESTROY` would cover only `fuseblk` mounts.

**Cost.** A mount whose address belongs to another program fails three leases later.
