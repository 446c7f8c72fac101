# Locks pass on only when the witnesses have the commit

## Problem

P6 says that nothing that another node has seen is lost. But an early release took effect when its commit applied, two steps before the witnesses had it. Servers on old disks could
then lose that commit with no store to contradict them: [two of four, or three of five](bugs/core-two-old-disks-lose-seen-change.md).

## Options

| Option | Verdict |
|---|---|
| Wait for the fifth server | Gives up the restart with four. Three old disks of five still lose the change unnoticed |
| Release when four of five servers have the entry | Free with three servers, and enough for a minority of old disks. The same gap for a majority |
| The witnesses record an entry while Raft replicates it | No added step. But after a power failure under load they would know entries that never committed, and every such restart would need a confirmation |
| The writer releases after the outcome | Measured, by turning early releases off |
| **The shard holds the release until the witnesses have the commit** | Chosen. It saves the way through the writer, and covers clients of the previous version |

Simulated milliseconds in the `costs` tests: 20 clients, 2 ms for a round trip or a sync, the shard on the leader. No real host was timed.

| | Before | The shard waits | The writer waits |
|---|---|---|---|
| `link`, append or rename over another client's uncommitted file | 12 | 16 | 18 |
| `stat` that an intent record answers | 8 | 8 | 8 |
| First lookup in `churn`, mean / p99 | 8.2 / 12 | 8.6 / 18 | 8.9 / 24 |
| Continuous appends, mean | 58.8 | 67.8 | 70.9 |
| A task of step directories | 74.6 | 93.7 | 101.8 |
| Of rule directories | 88.5 | 96.8 | 100.2 |
| Of nested directories | 52.4 | 61.1 | 69.5 |
| Of message queues | 33.3 | 40.8 | 41.5 |
| Of scatter and gather | 103.9 | 129.4 | 132.0 |
| Of monitored directories | 43.2 | 43.5 | 43.7 |

The limits of those tests rose accordingly. Another host asks the leader, with at most one request for each early release and four at a time. One answer serves all earlier positions.

## Other ways to see a commit

| Way | Rule |
|---|---|
| The writer reconnects, and reports the locks as released | The shard takes that report only when the witnesses have the commit |
| The writer is fenced | The leader stops taking its commits, and waits for the witnesses if one is unconfirmed. A new leader assumes so for each client that has not reconnected |

A barrier for all grants of a shard would have been simpler. But a new shard cannot tell whether it needs one, so no read would be granted after a failover while the witnesses are down.

**Availability.** While no commit can be acknowledged, a read of another client's uncommitted change waits, and so does the fence of a client with an unconfirmed commit.

**Not covered.** Directory times, which take no lock, and the held views of `fsck` and scans can include a commit that the witnesses lack. Before cluster version 6 only the fence waits.
