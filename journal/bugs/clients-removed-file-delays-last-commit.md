# A removed file delays the last commit past a short shutdown timeout

Script: `clients/removed-file-delays-last-commit`, by a tester (a model). It showed in 4 of 4 runs. The default settings should not be affected.

**Cause** (from reading). `FileSystem::close` awaited `Orphans::reclaim_tracked` before it started the commit. That waits a quarter of a lease for a dead mount's lock, which counts against `--shutdown-timeout`.

**Fix.** `close` commits first, and the scenario passes.
