# Commits with two dead stores

## Problem

With two of 12 stores dead, about one placement group in 22 has no majority. A writer that drew such a segment waited two leases for it, and held its
locks meanwhile. If both stores were witnesses, no commit was acknowledged until their groups moved, after `store_failure_timeout`.

`scripts/measure-faults --mounts 12 --rate 1000`, development builds, one run each on a busy 32-core host. "Powered off" drops the packets instead of resetting the connections.

| Fault | Seconds below half of the rate, of 31: before | After, of 21 | Longest call, s: before | After |
|---|---|---|---|---|
| Two stores killed | 23 | 0 | 40 | 0.09 |
| Two stores powered off | 24 | 0 | 24 | 0.06 |
| Two witnesses killed | Blocked when the run ended, after 120 s | 1 | | 0.85 |
| Two witnesses powered off | Not run | 1 | | 0.91 |

The first two rows are the gain of the writers' change alone, since no witness fails in them. Their pair of stores differs between the two builds.
With 24 mounts and no rate limit, about 3,000 files a second, the three faults other than the third cost 0, 0 and 2 s.

## Writers

| Option | Why not, or why |
|---|---|
| The planner moves the unwritable groups after a few seconds | One mechanism for all writers, but it copies data. A staggered start of the stores, or a rack's switch restarting, would move much of the cluster |
| The leader tells the clients which stores are dead | A new message, and no help for a client that alone is cut off from two stores |
| **A writer skips the segments of groups that it finds unresponsive** | No data moves. A mistake costs one repeated commit |

A store is unresponsive after a failed connection, or after a handshake or ping that stays unanswered for a twentieth of a lease. The connection itself still lasts half a lease.
A writer skips only while a quarter of the groups is writable. So with three stores, or when the client's own link is down, it waits as before. The first abandoned write probes
every store, since a dead rack's stores would otherwise be found one write at a time.

**The first version livelocked on a slow link.** With 12 stores and the client's link limited to 20 Mbit/s, its own queue delayed the pings, and it abandoned every attempt to commit 16 MiB.
That had taken 21 s before, and did not finish in 100 s. Every earlier test of a slow link had three stores, where nothing is ever abandoned. Now silence abandons a write only if the client has had no batch of 128 KiB in flight for 5 s,
and at most once in 20 s. Otherwise two connections must have failed for 1 s. So a streaming writer loses about 6 s to two stores that are powered off. `storage/slow-link-repeats-no-commit` is the test.

The planner is unchanged. A group with one remaining replica still waits for `store_failure_timeout`, and revocation deadlines are still suspended meanwhile.

## Witnesses

They were the stores of the first placement group, and followed its moves with no handover. That had a gap: servers on old disks would ask the old witnesses, and two
that had been dead since then would confirm the old log. Replacing witnesses within a second would have made that case common.

| Option | Why not, or why |
|---|---|
| Five witnesses, and quorums of three | Five syncs for each batch of commits, and a rack's loss still takes three |
| Acknowledge with one witness | A restart would need all three |
| Replace them at once, and accept the gap | A lost commit would go unnoticed |
| **A second quorum, half of all stores, and a joint change of the set** | Every store already records a position twice a second, so it needs no new message |

The price is that a new generation now also waits for over half of all stores. With fewer, at least half of the groups are unwritable anyway. For three stores nothing changes.

The stores' own requests carry the second quorum, so a commit takes up to 1 s until the change has finished. Sending the record to every store would shorten that, for a burst of connections at each change. It was not built.

`witness_model.rs` checks the quorum functions for six stores, three sets and five entries, against every prefix of the log, every set of answering stores and one emptied disk.
It finds a counterexample if a change finishes before it is recorded, if the witnesses alone verify a log, or if an emptied store counts. It has one log, so it does not cover
a first command that was never committed; the two-set state exists for that case.

Two witnesses that die together with all servers still have to be started, on empty directories if need be.
