# After a restart of all servers, stores that cannot connect to them refuse every write

Open. A tester (a model) found it with `consensus/new-generation-blocks-stores-without-reports`. Commits resume when the partition ends, and nobody is fenced.

**Cause.** A store accepts a new generation only through its own connection to the leader. That is a cost of [the fix for restores](nodes-outlive-restore.md), which prevents wrong replicas.

No fix was attempted. The leader would have to send the served generations with its witness requests.
