# `F_GETLK` gives the lock of an open file description a process id

**Still open.** A tester, a model, found it. `locks/ofd-lock-has-process-id` gets the locker's process id, where a local file system gives -1. The type and range are right.

A FUSE server cannot fix it. The kernel's `convert_fuse_file_lock` looks up the reply's id, and replaces one that names no process by 0. The SETLK request also does not say which kind of owner it has.
