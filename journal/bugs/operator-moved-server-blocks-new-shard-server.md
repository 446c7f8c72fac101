# After a server had moved, a shard server that started never caught up

A tester (a model) found it with `operator/moved-server-blocks-new-shard-server`. The shard server stayed `SLOW`, and `status --wait` never returned.

**Cause.** The leader named the source of the log feed by the address that it had read at its own start. A node translates only the addresses of its own start, so a newer
shard server connected to the old address for ever.

**Fix.** A probe names the source by its id too, and the shard server takes a voter's address from its own configuration, as every node does for a shard host. No other message
carries a voter's address for a connection. **Test.** The script. **Cost.** The probe changes on the wire.
