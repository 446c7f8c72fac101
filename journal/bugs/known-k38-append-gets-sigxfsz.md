# An append under a finite `RLIMIT_FSIZE` gets `SIGXFSZ` in an outage

Script: `known/k38-append-gets-sigxfsz`. It was a documented difference, which a tester (a model) reproduced. It is still open, and no fix was built.

**Cause.** The watchdog makes the size of each file that is open for reading unbounded. `generic_write_checks` takes an append's offset from it, and sends the signal before any request. A release does the same.

| Option | Why not |
|---|---|
| Keep the size, or raise it only to the limit | Readers get a false end of file once another node has extended the file |
| Hold the inode's kernel lock while the size is unbounded, as [5523b82 did](../lease-expiry.md#the-size-of-a-writable-file) | It would cover outages, and is the fix to try. It needs a thread of the watchdog for each file, and makes the waiting append unkillable unless the mount tracks the writers. It does not cover a release, after which nothing shows that an append is waiting |
