# `F_GETLK` gives the lock of an open file description a process id

Script and test: `locks/ofd-lock-has-process-id`, an expected failure. Found by a tester (a model). It gets the locker's process id, where a local file system gives -1. The type and range are right.

**Proof that no reply produces -1**, from Linux 6.12.

1. `locks_translate_pid` returns -1 only for a result with `FL_OFDLCK` or with that id.
2. `fcntl_getlk` sets the flag only for `F_OFD_GETLK`, and `convert_fuse_file_lock` copies no flag from the reply.
3. That function sets the id to `pid_nr_ns(find_pid_ns(...))` of the reply's. That is a process's positive id, or 0 if there is none.
4. The only other path, `posix_test_lock`, needs a mount without `FUSE_POSIX_LOCKS`, whose locks exclude no other node.
