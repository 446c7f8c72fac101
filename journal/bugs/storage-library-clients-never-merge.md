# With only library clients, nothing merged

Script: `storage/library-clients-never-merge`. Found by a tester (a model).

**How it showed.** Two library clients reached the backlog limit and stopped.

**Cause.** Only mounts and `logmerge worker` ran a worker.

**Fix.** Each server runs a low-priority worker, which gets tasks only when no other worker has polled for three leases. `mount_worker=false` turns it off too.

**Rejected.** A worker in each library client: nothing would merge after the last one has left, and an application would run merges on its own runtime. A worker in each store would give that role more rights.

**Test.** The script.

**Cost.** One more thread and one long poll for each server, and a merge window while it is the only worker.
