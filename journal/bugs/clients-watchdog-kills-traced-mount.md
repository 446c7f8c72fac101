# The watchdog kills a mount that a debugger or a cgroup freezer has stopped

Script: `clients/watchdog-kills-traced-mount`. It was a known defect, K16. It is open, and no fix was built.

**Cause.** A modified page stays readable for `splice` until its writeback is answered, and the stopped mount cannot answer. Only its death ends a request that it has already read.

| Option | Why not |
|---|---|
| Leave the mount alive | `sendfile` returns old data after the fence |
| The watchdog answers the writebacks | It cannot choose which requests it reads, and can give none back before Linux 6.9 |
| Move the mount out of its cgroup | It would escape that group's limits, and it does not help against a debugger |
