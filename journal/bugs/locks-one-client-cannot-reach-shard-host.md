# A client that could not reach a shard host waited without limit

Testers showed three forms:

| Script | Effect | Cause |
|---|---|---|
| `locks/one-client-cannot-reach-shard-host` | Reads were blocked after 90 s, and `status` listed no problem | A host lost its shards only after two clients had complained |
| `locks/unreachable-host-with-idle-clients` | A wait of 30 s | The same: idle clients notice nothing |
| `locks/two-unreachable-hosts-block-forever` | Blocked after 90 s | At most a third of the hosts were excluded |

If others needed that client's locks, it was fenced instead.

**Fix.**

- One complaint excludes a host. The limit of a third remains only for hosts that the leader finds slow, whose silence may be overload. The leader is the host of last resort.
- A client with one silent host pings all the others. Otherwise the shards would visit each unreachable host for half a lease.
- The move is not postponed, as it is when most hosts seem to fail at once. With that delay the reads took 6.9 s, above the documented 5 s.
- A complaint restarts every client's deadline, so that the moves get nobody fenced.
- `status` lists `unreachable_hosts`, followers included, each with a client. A restart of a follower ends its exclusion.

A tunnel for shard streams through the leader would spare the other clients, but is a second route with its own failures.

**Cost.** One client behind a wrong firewall can move all shards to the followers, or to the leader, for 30 leases or more. That lowers the lock throughput
of a large cluster, by an amount that was not measured.

**Tests.** The scripts, and `shards_leave_every_host_that_one_client_cannot_reach`.
The reads took 4.7 s with one unreachable host, and 5.9 s with three, since the other hosts are pinged a tenth of a lease after the first.
