# A worker that could not reach the stores stopped merging for library clients

Script: `storage/cut-off-worker-stops-merging`. Found by a tester (a model).

**How it showed.** The only `logmerge worker` reached the servers but no store. No round retired, and at the backlog limit every change was refused.

**Cause.** [The servers' workers](storage-library-clients-never-merge.md) got tasks only after three leases without a poll by another worker. A worker whose every attempt fails still polls.

**Fix.** They also get tasks for three leases after an attempt has failed or expired.

**Cost.** The servers do merge work for three leases after each such attempt.
