# Clients that renew their lease and do not answer

## The problem

Only lock revocations had a deadline. A client that reached the servers but no store kept its lease, and could not answer anything that needed a read or a commit.
`scripts/measure-independence` on 5523b82: the rename of a directory that it had listed was still blocked after 60 s, and when it held the last credit, each write of another
mount failed with `ENOSPC` after 30 s. Listing every wait for `docs/using/waits.md` found two more: the confirmation of a file lock had no deadline, and each retry of such a client's read pinned
its locks again for up to half a lease.

## Options

| Option | Outcome |
|---|---|
| Stop waiting after a timeout | Rejected: the mount would keep a valid lease and an old path |
| One deadline of a lease, as revocations had | The fence follows 1.1 leases after the last renewal, so the wait is up to 2.1 leases. The deadline is now 0.8 |
| A fixed deadline for path updates | Rejected: a healthy mount's update can wait 1.9 leases for a third client. It extends its deadline for three leases, unless its own reads fail or its commits stall |
| A rejoined client gets no credit, or reports no uses, until it has committed | Rejected: one rule for each kind of wait, and paths would be wrong under a valid lease |
| **A fenced client registers again only when it reaches the stores** | One rule. It compares with the leader's count of unwritable placement groups, so a store outage delays no registration for more than a quarter of a lease |

Credit has a deadline only while another client's request would fit without it. A healthy client could miss that deadline with credit reserved for an operation that waits for a dead
client's lock, so it gives up reservations after half a lease.

## Progress checks

Both checks were also run on 5523b82. There, 7 of the first 32 seeds fail: six on an unrelated rename, and one on the limit of two leases. The fault harness fails at the first kill, where unrelated
calls take 1.54 to 1.65 s under a lease of 1.5 s.

The checks run before the random workloads, in which every client shares keys with every other.

A seed then hung for another reason. A stream that ended while its registration was being applied left a client without a lease, which could never be fenced.

With lock shards, 18 of 3,000 seeds failed the limit of two leases: a shard that moved repeated its revocation, which restarted the deadline. The leader now continues a wait across a change of the map.
