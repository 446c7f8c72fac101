# The last page of a mapping on a covered or detached mount raises `SIGBUS`

Script: `known/k36-last-page-raises-sigbus`. It is the open remainder of [K36](known-k36-detached-mount-raises-sigbus.md).

A short READ would lower the size without a path to the file. It was not built: `fuse_read_update_size` ignores that size after any notification since the request, and the page becomes readable regardless.
So a `sendfile` by a process that the mount cannot inspect could return padding, and the mount could not find out.
