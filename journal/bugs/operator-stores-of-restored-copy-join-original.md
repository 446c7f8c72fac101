# The stores of a restored copy replaced the original's

A tester (a model) found it with `operator/stores-of-restored-copy-join-original`. The copy's stores started while its leader still waited for most of them. They switched to the original's published address and registered there as moved stores. Deleting the copy then lost 1 to 4 of 40 synced files of the original.

**Cause.** The copy's servers passed on the restored state's published addresses.

**Fix.** A server passes on only those that its own file has: [restored-copies.md](../restored-copies.md).

**Tests.** The scenario, and `operator/restored-copy-connects-to-original`. `operator/copy-of-store-displaces-running-store` tests that a running store keeps its index. **Cost.** A server with an outdated file cannot direct a node to a moved leader.
