# A descendant of a process that lost a lock fails other processes' mappings

Script and test: `clients/descendant-fails-unrelated-mapping`. Found by a tester (a model).

An unrelated writer of a SQLite database in WAL mode gets `SIGBUS` once such a descendant has opened it.

**Cause.** A regression from [the guard of descendants](clients-lost-lock-child-overwrites.md). A writeback [does not show whose store it has](clients-idle-lost-lock-fails-other-mappings.md), so it is refused if any user of the file is a descendant.

**Open,** as an expected failure. Undoing that part would let the descendant's stores overwrite the next holder's synced data, which is worse.
