# A descendant of a process that had lost a lock failed other processes' mappings

Script and test: `clients/descendant-fails-unrelated-mapping`. Found by a tester (a model). An unrelated writer of a SQLite database in WAL mode got `SIGBUS` once such a descendant had opened it.

**Cause.** A regression from [the guard of descendants](clients-lost-lock-child-overwrites.md). A writeback does not show whose store it has, so it is refused if any user of the file is a descendant.

**Fix.** The error goes to the guarded process instead. Its `O_RDWR` open fails if only other processes may have mapped the file (`check_new_page_writer`). The file of the lost lock is exempt, so that it can be locked again.

**Cost.** That open fails even if the process would only have read.

If the guarded process has opened the file first, [the others still fail](clients-idle-lost-lock-fails-other-mappings.md). Refusing all its `O_RDWR` opens would keep it from taking any other `fcntl` write lock.
