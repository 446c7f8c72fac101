# A removed file delays the last commit past a short shutdown timeout

Script: `clients/removed-file-delays-last-commit`, by a tester (a model). It showed in 4 of 4 runs. It is still open, and no fix was attempted. The default settings should not be affected.

**Cause** (from reading). `FileSystem::close` awaits `Orphans::reclaim_tracked` before it starts the commit. That waits a quarter of a lease for a dead mount's lock, which counts against `--shutdown-timeout`.

**Fix to try.** Start the commit first.
