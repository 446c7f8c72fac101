# A failover in a restored copy stopped the original

A tester (a model) found it with `operator/failover-of-restored-copy-stops-original`. The copy ran without one server, whose published address therefore stayed the original's. After a failed connection the copy's stores tried it, and their witness records made the original's servers stop serving.

**Cause.** The copy's servers passed on the restored state's published addresses.

**Fix.** A server passes on only those that its own file has: [restored-copies.md](../restored-copies.md).

**Tests.** The scenario, and `operator/restored-copy-connects-to-original`. **Cost.** A server with an outdated file cannot direct a node to a moved leader.
