# A child of one test kept another test's socket

No script. A developer (a model) saw `invalid_input::mistakes_leave_an_existing_cluster_unchanged` fail with `Address already in use` in one run of the whole suite on a busy host. Alone, it passed 90 of 90 runs.

**Cause** (from reading, not traced). The test binds a store's port, closes the socket and starts the store. Tests shared a process, so another test's child had a copy of that socket until its `execve`.
That call can take seconds, because it also closes the files of a third test, whose mount is waiting for stopped servers.

**Fix.** That test now runs in a process of its own, like the POSIX tests. So do the other tests that kept a file of a mount open in the shared process. One of them could have got `EBUSY` from `umount` in the same way.
No test's steps or limits changed.
