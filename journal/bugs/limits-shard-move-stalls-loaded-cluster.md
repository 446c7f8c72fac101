# The move of a shard stalled a loaded cluster for up to 25 s

A model met four stalls in two [runs at full size](../time-at-full-size-0.5.md), with no fault. The three whose logs were read each began with a routine change of the shard map.
Clients reported healthy shard servers as unreachable, and their shards moved on; once, six of 16 were excluded in 5 s. One healthy client was fenced, and replayed nothing.

**Wrong guesses.** A starved client machine, and the flood of lock reports. But the shard server that clients gave up on was two thirds idle, and finished each recovery within a second.

**Cause.** Until it has loaded a new shard's rows, a shard server asks the leader for each view. Its counters showed 580 such views a second, and about 1,000 pending: one for each client. So each took 1.8 s.
The pages of rows use that connection one at a time, and arrived at 0.2 to 0.4 a second. The load therefore prolonged the state that caused it. A client's connection answers no ping while it waits for a view.

**Fix.** A host awaits at most eight views from the leader. A request that has waited for its turn first looks for the rows again. No message changed.

| Option | Verdict |
|---|---|
| A connection of their own for the pages | Not built. The leader would still build 1,000 views that the next pages make needless |
| Forward no view, and wait for the last page | Not built. A range that extends into another host's inodes needs the leader anyway |
| **Eight at a time** | Kept. No other number was tried |

**Result.** At 146,000 offered files/s, the map changed at least three times under load, one of them after two minutes with a full backlog. That 10 s interval had 140,000 files/s and no call over 1 s. The run's longest call took 3.3 s, against 24.6.
That is one run, and the unlimited load was not repeated.

**Test.** `host_that_loads_rows_asks_a_slow_leader_for_fewer_views_than_clients_wait`: 64 clients cause 24 forwarded views, and 129 without the bound. A tester (a model) found nothing in about 60 faults, on at most 12 mounts.

**Cost.** Ranges that extend into another host's inodes are limited to eight views in a round trip, for each host.

**Not changed.** Pings still wait behind a view, and one client's complaint still takes a host's shards away.
