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

## Locks of an idle client

On a quiet host, `churn --observers` on 24 mounts kept 82% of plain `churn`, but 48% if a mount that had run `du` 12 s earlier was killed. Only unlinks waited, for 9 to 11 s. A client
returned loans, but kept every other shared lock, so each owner that deleted a file of that `du` waited for the fence.

| Option | Outcome |
|---|---|
| Release every shared lock that is unused for some seconds | Not built: busy clients would repeat their path walks, and every task would lock its software and reference data again |
| Release all shared locks of an idle client | A reader of 100 merged files needs 5 requests after each pause instead of 1 |
| Release them on recently changed keys, paths included | 20 clients that resume together in one directory cause 270 revocations instead of 20 |
| **The same, but keep the names and attributes of directories on a path** | 40 revocations, if the directory's lister has released it. The longest call after the kill fell from 9.3 to 0.17 s (one run each, loaded host) |

A client counts as idle 3 to 4 s after its last grant. One that dies earlier still delays writers, and so does one that has read merged keys in a group where no writer has revoked a lock since.
