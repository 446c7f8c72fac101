# On Linux 6.1, a directory's old name resolved during a late local rename

**Open.** CI found it: in `names/late-reply-starts-ttl@linux-6.1`, one round of the case "local rename, remote lookup" had an old answer, on an overloaded host. The same code then passed 8 of 8 complete runs in that guest, and 978bb0fa passed 1 of 1.
That variant is an expected failure that depends on a race, so `names/late-replies-except-local-rename` keeps its seven other cases strict on 6.1.

**Cause: not traced.** Two guesses, from reading:

- Before Linux 6.14, a revalidation sends the dentry's name at the time when the request is read. If the starved caller moves the dentry meanwhile, the LOOKUP of the old name arrives with the new one. A walk waits for that caller only while the name has a TTL record.
- Before Linux 6.9 an expiry waits for the TTL, and the jiffies of a starved guest can lag behind the mount's clock.

The [new rule for sleeping threads](mounts-blocked-process-hangs-mount.md) was suspected. That caller is runnable, and a rename without a target does not sleep before it moves the dentry. No run has excluded it.

**To try.** Make the parent's GETATTR wait for each unconfirmed local rename of a child, as it does for a remote one.
