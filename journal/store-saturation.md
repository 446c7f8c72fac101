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
expires after its own duration, so one pause does not slow later failovers.

## Other timeouts on duration

| Symptom | Cause | Change | What still ends the wait |
|---|---|---|---|
| `ln` fenced a node that read the file from stores of 2 MB/s | A load pins its locks, and a page invalidation waits for reads, but only writes extended a revocation | A load that is polled, and that the oldest revocation may wait for, extends it | A suspended operation is not polled. A load that finds no replica suppresses extensions for 3/4 of a lease |
| A node whose reads saturated its links was fenced during a small commit | Acknowledgements are queued behind read responses. After an early release the client had no revocation left to extend, while the leader's still waited for the retry of a refused record | A write that waits for a connected majority counts as progress; with that alone, 3 of 4 runs still failed. A pending early release is extended too | Silent stores fail its requests within half a lease, and hung disks within one |
| Three writers of 48 MiB got `ENOSPC` with 227 MiB available | Credit costs twice its size until its commit ends, and a request waited three leases | A holder's progress and a store outage restart that time | The request would not fit without the credit either, or no holder makes progress |
| SIGTERM lost part of a closed file | `--shutdown-timeout` limited the whole commit | It limits the time without write progress. The systemd scope has no stop timeout | Writes count as progress for eight rewrites only |

Counting any completed read as progress was rejected: reads of other files would keep a client with a suspended operation from being fenced. Ending the pins of a
slow load was rejected too: the kernel's invalidation would still wait for that read.
A request that is queued for over 30 leases still fails, and its client can then be fenced: seen in simulation at 13 kB/s for each store.

## Fetches

A replaced store that received 6 MB/s, with a lease of 3 s, still lacked 736 of about 890 blocks after 57 s (G50). It abandoned each of its eight
fetches after a lease, while the peer kept sending them. Hedging would triple the traffic on that link, and without any timeout one peer's hung disk would
stall the repair. So the peer decides here too: it fails a `Fetch` when its disk returns no block for a lease. The last-resort timeout of 30 leases remains.

## A store in a crash loop

One store restarted in each lease, and a commit that needs 7 s did not finish in 40 s (G51). Each registration raised the epochs, so the commit was
refused and written again. Queued batches were also stale on arrival, and merge attempts were redone.

| Option | Why not, or why |
|---|---|
| Exponential backoff of a store's registration | Writes stop for the delay if a second store fails, and a store that has been repaired waits too |
| Accept acknowledgements of the stores that have not restarted | A write returns after two, and one of them may be the restarting store's |
| Confirm the blocks under the new epoch | Chosen. It also spares the rewrites after a placement change, and sends nothing while the epoch is unchanged |

A store that is still in the group now accepts a write with a stale epoch, and says so. The write counts under its old epoch, so the server's check
is unchanged. The flush and the splice then confirm each stale segment with one request to each store. They compare ids and no checksums, as reconciliation does
(I6). A registration in the short time between a flush and its record still causes a rewrite.

## A small store overflows (open)

Since fixed by the second option below: see [replica placement](replica-placement.md).

A store of 16 MiB beside three of 128 MiB became full in 3 of 32 runs that filled the file system. It holds 10 MB and about 9% of the groups, and a segment of
up to 64 MiB goes to one group. The other two replicas are a majority, so the commit succeeds. Admission scales the fullest store's usage to the whole
file system and refuses all growth, and the planner balances group counts, not bytes, so it moves nothing.

Beside three stores of 256 MiB, writes failed with 50 to 67 MB of 235 MB used. In four runs every accepted byte was read back on another mount, and `fsck --read-data`
passed after the recovery. A drain (two runs) or an unlink (two runs) restored health and writes in under 4 s. Raising the capacity was not tried.

Larger stores were not measured. The table is a Poisson estimate for one store, with 64 MiB segments and a full file system. It ignores that admission stops writers
when a store is 89% full, so it describes a rebalance or a repair, which has no such feedback.

| Store capacity | 1 GiB | 4 GiB | 16 GiB | 64 GiB |
|---|---|---|---|---|
| Probability of overflow | 16% | 4% | 0.03% | below 1e-10 |

| Possible fix | What it needs |
|---|---|
| Scale the segment size to the smallest store | A field in the cluster map. Segments that are older than the store stay large |
| Move groups away from a full store | Bytes per group in the planner, or the rebalance moves them back |

## Credit of a client that reaches no store (open)

Since fixed by a fence: see [client deadlines](client-deadlines.md).

In simulation with default settings, such a client wrote until it blocked. Another client's write of 1 MiB then failed with `ENOSPC` at 86, 113 and 127 MiB
available, and again 10 minutes later. It succeeded at 140 MiB and above. That matches two transactions of `dirty_limit` at twice their size.
The test `credit_of_a_client_that_reaches_no_store_blocks_no_write_indefinitely` expects this error. No hazard requires it, and hazard 20 argues against it.
The alternatives are an unbounded wait, or a fence that discards the holder's changes.

A slow merge was checked only by reading. `df` reports the figure that admission uses for data, so it already shows the shortage.
