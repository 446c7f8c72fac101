# Timeouts at saturated stores

Ten mounts wrote 12 MiB each to stores limited to 12 MB/s, with a lease of 3 s, and no write finished; with a lease of 20 s all did. A request timed out
after one lease and was sent again while its first copy was still queued, and after two leases the commit discarded all its blocks. Reads
collapsed in the same way, and hedging sent each of them to all three replicas.

| Option | Why not, or why |
|---|---|
| Longer fixed timeouts | They move the load at which it happens, and slow the reaction to a hung disk |
| Time out when a connection has delivered no response for a lease | With 600 clients, one client's first response can take longer |
| Let the side that has the evidence decide | Chosen. Pings already detect a silent store, and a store knows whether its disk makes progress |

A full write queue is now an error of its own that never ends a write. The hedge delay follows the latency of the last read, up to a lease. That sample
expires after its own duration, so one pause does not slow later failovers. A store's fetches from its peers still time out after one lease.
