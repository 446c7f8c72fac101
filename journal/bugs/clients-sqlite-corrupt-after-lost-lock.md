# A paused mount corrupted a SQLite database that two nodes shared

Found by a tester (a model) with `clients/sqlite-corrupt-after-lost-lock` and `clients/lost-lock-other-descriptor-writes`: 3,276 of 5,000 rows kept a value that had been rolled back.

A lost lock failed only its own descriptor. The process could still overwrite and remove the journal of the node that had taken the lock over, or write through a second descriptor.

Now every change by that process fails with `EIO` until it closes the descriptor. The check is part of each operation, so it covers calls that were waiting at the fence. It ends at the FLUSH of
`close`, since RELEASE arrives after `close` has returned. Writebacks have [their own rule](clients-lost-lock-mapped-store-overwrites.md), since their sender need not own the pages.

Tests: both scripts. Cost: such a process cannot write a log on that mount either.

**Not covered:** another process that relies on the lock, such as the command that `flock(1)` runs. It holds no lock of its own, and nothing shows which files that one protects.
