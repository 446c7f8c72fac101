# Shards stayed on an unreachable host once a third of the hosts were excluded

A tester found it (`locks/two-unreachable-hosts-block-forever`). See [the full account](locks-one-client-cannot-reach-shard-host.md).
