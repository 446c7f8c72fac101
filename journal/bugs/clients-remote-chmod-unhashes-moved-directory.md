# A permission refresh unhashed a renamed working directory

A tester (a model) showed it with `clients/remote-chmod-unhashes-moved-directory`, which is also its test.

The mount took a dentry move for failed unless its thread's next LOOKUP was in that directory, but the kernel skipped names with a TTL. The mount's table
then lacked the dentry, so a later walk of its own got `ENOENT`, which unhashed it.

Names no longer have a TTL. A walk of the mount's own can still race with a move, so an unknown name now gives it `EINTR`, after which the kernel keeps the dentry.
