# One `mv` between two bind mounts deleted synced sources whose copies a fence had lost

Scripts and tests: `clients/mv-removes-sources-of-lost-copies` and `clients/rmtree-removes-inputs-of-lost-output`. Found by a tester (a model). Of 200 synced files, 195 to 198 were in neither directory.

**Cause.** The process that had lost a change was refused one removal, and `mv` continues after an error.

**Fix.** It is refused once for each [input](clients-other-session-expires-removal-guard.md), until its `fsync` reports the loss. Symlinks that its session has read are inputs too.

**Cost.** One loss can give that process many errors, which contradicts the promise that none is reported twice. No rule satisfies both: the workload of the history checker also removes files that it has read.
So on a mount the checker now accepts failed changes of names from a fence until the next commit of any of that process's threads.
Its first version waited for the same thread's commit, and also excused the simulation's library clients that wait for admission, which have no such guard.

The tester's script made the bind mounts in the mount's namespace, where [every change now commits](clients-system-calls-commit-nothing.md). They are now in the job's, and a full pipe places the fence instead of a race.
