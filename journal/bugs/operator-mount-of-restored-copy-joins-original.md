# A mount of a restored copy mounted the original

A tester (a model) found it with `operator/mount-of-restored-copy-joins-original`. The mount started before the copy's stores, and asked a follower for the leader's address. `rm` in the copy then deleted the original's files.

**Cause.** The copy's servers passed on the restored state's published addresses.

**Fix.** A server passes on only those that its own file has: [restored-copies.md](../restored-copies.md).

**Tests.** The scenario, and `operator/restored-copy-connects-to-original`. **Cost.** A server with an outdated file cannot direct a node to a moved leader.
