# `F_GETLK` gives the lock of an open file description a process id

Script and test: `locks/ofd-lock-has-process-id`, an expected failure. Found by a tester (a model). It gets the locker's process id, where a local file system gives -1. The type and range are right.

**Open: no reply produces -1.** Linux's `convert_fuse_file_lock` sets the result to `pid_nr_ns(find_pid_ns(...))` of the reply's id. That is a process's positive id, or 0 if there is none. The only other path,
`posix_test_lock`, needs a mount without `FUSE_POSIX_LOCKS`, whose locks exclude no other node.
