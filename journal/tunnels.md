# Tunnels between a client and a server

**Problem.** A client that reached only some servers was fenced, and lost its uncommitted writes. At 0a3338e it reported that to the followers, and the leader passed the leadership on.
No leader suits clients that each reach a different server, so the transfers needed a limit, and the limit fenced a majority. Nine fixes later, two cases were
still open: [a staggered majority](bugs/consensus-staggered-majority-is-fenced.md) and [an alternating leadership](bugs/consensus-dead-client-and-partitions-keep-leadership-alternating.md).

## Options

| Option | Result |
|---|---|
| Move the leadership | With one dead mount and three that each reach one server, in 26 leases: 20 failovers, and 0, 487 and 0 appends |
| Relay the session through a follower | A prototype still lost the write: lock shards and the cluster map use other connections |
| **Forward the bytes of any connection** | In the same scenario: no failover, no fence, and 1,313, 1,318 and 1,329 appends |

## Design

The route belongs to the transport, one for each server, and not to a connection. A change ends every connection to that server, and its owner reconnects as after any failure. So the session,
the shard hosts and the requests to the leader need no code for tunnels, except one call each where the first two notice silence. Ending a connection had to wake its reader, which a replacement of
credentials or of an address did not do before.

These were rejected by reasoning, without a measurement:

- **Racing a tunnel against every connection attempt.** Each failover would add handshakes for every client. Attempts must now fail for 2 s first, which is longer than a failover.
- **Replacing a silent session as soon as any tunnel connects.** A slow leader would get a new report from every client. A check prefers the current route, and gives it as long again as the tunnel took.
- **Checking at each missed renewal.** An overloaded leader would get a handshake from every client each second. Only the first one starts a check.
- **A handshake as the probe.** A path that drops large packets passes it, so the client would alternate between the routes. A probe exchanges 9 KiB.

Shards still leave a host that a client cannot reach, since a forwarder may be at its `tunnel_limit`, and a host may answer probes while its shards are stuck.

## Measurements

Through two mounts, in network namespaces on one 32-core machine with a load average of 60 to 85; the dev profile, state in tmpfs, the default lease of 10 s. All packets between one mount and the leader were dropped.

| | Runs |
|---|---|
| From the cut to the return of a write and `fsync` | 1.87, 2.42, 1.54, 2.29 and 1.98 s. The step-down took about 8 s |
| From the repair to the direct route | 3.5, 0.3, 4.9, 3.9 and 1.9 s |

Medians of 400 calls, alternating between the two mounts, in µs:

| | Both direct | Tunnelled and direct, three runs |
|---|---|---|
| `flock`, one round trip to the leader | 341 and 302 | 552 and 386; 173 and 125; 157 and 105 |
| A write and `fsync` | 3,921 and 3,930 | 3,945 and 3,704; 3,485 and 3,322; 4,000 and 3,763 |

So a tunnel adds 50 to 170 µs to a round trip here, and 5 to 7% to a commit. A real network adds its round trip between two servers. Throughput, and thousands of tunnelled clients, are not measured.

## Limits

- If nobody can connect to the leader, no tunnel helps. It steps down because the stores cannot connect either, after up to two leases from the start of its term. If only the stores still can, it stays.
- `status` does not list tunnelled clients. Their logs and metrics do.
