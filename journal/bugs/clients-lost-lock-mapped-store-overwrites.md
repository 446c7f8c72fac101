# A process that had lost its lock overwrote synced data through a mapping

Found by a tester (a model) with `clients/lost-lock-mapped-store-overwrites`, which is also the test.

[The guard for lost locks](clients-sqlite-corrupt-after-lost-lock.md) exempted writebacks. They are now refused if any process that uses an `O_RDWR` handle of the file has lost a lock.

Cost: the stores of other processes to that file fail too, until the lock descriptor is closed.

Since a refused writeback fails the handle, the script once died of `SIGBUS` on a busy host. The inferred cause is a writeback between its page fault and its store. It now stores through a pipe, which reports that as an error.
