# An idle client probed the stores of an old cluster map

A tester (a model) found it with `operator/moved-store-reported-unreachable` and `operator/added-store-not-reported-unreachable`, in [the new store probes](operator-status-misses-client-without-store.md).
`status` kept naming a client after a store had moved to another address, and missed its partition from an added store.

**Cause.** Only a failed read or write made a client fetch the map.

**Fix.** `probe_stores` fetches it if a store answers with a later epoch, or none answers. **Tests.** The scripts. **Cost.** An idle client fetches each new map.
