# A mount replayed its changes after `clients evict`

A tester (a model) found it with `fences/evicted-client-replays`, in 3 of 3 runs. The replay removed a file that another node had synced since the eviction.

**Cause.** The client decided from its first fence record, and could then wait for the stores without a limit.

**Fix.** The leader decides again when the process returns, and `Opened` carries that decision. It also covers a rollback and a discard during that wait. The eviction of a registration whose answer was lost
applies to the id that the process still knows. Clean closes no longer push a fenced process out of the 65,536 fence records, since a forgotten record now forbids the replay.

**Tests.** The script, and `logmerge-state/src/tests/processes.rs`. **Cost.** A field of cluster version 6.
