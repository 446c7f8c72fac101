# An unreachable host kept its shards for three leases while most clients were idle

A tester found it (`locks/unreachable-host-with-idle-clients`). See [the full account](locks-one-client-cannot-reach-shard-host.md).
