# A feed and an index for each shard

## Problem

Every shard server received and applied the whole Raft log. With 16 of them, a file of `churn` cost the leader 410 bytes of output and the shard servers 55 µs of apply time, and both grew
with their number. On separate machines, four of 16 could not keep up with `populate`, and the leader's apply thread was 92% busy.

## What a shard server gets

| Option | Verdict |
|---|---|
| The commands, without other shards' summary entries | Each server still validates every commit and updates the ledger, so the sum grows with their number. Not built |
| Each commit's root and sequence for all, and rows for some | About 50 B for each commit and subscriber, by the sizes of the fields. Not built |
| **Events. A commit without a row of the subscriber is only a client id and a transaction number** | Chosen |

The last works because a log tree's superseded blocks stay live until it retires. A shard server may therefore hand out the root of the last commit that concerned it. It needs every transaction number, since a held release
can wait for a commit that has no key of its shard.

Rows are selected by inode. Selecting by the hash of the group would have kept every lock range on one host's rows, but the group of the shared directories is split over a third of the hosts, and nearly every commit touches it.

Shard servers no longer relay, since they lack each other's rows. The leader feeds 16 and the followers the rest. They also no longer check digests: they execute no command, so no rule of theirs can differ.
The simulation compares their rows with a voter's instead.

## Where a moved shard's rows come from

| Option | Verdict |
|---|---|
| Voters keep the summaries as opaque bytes, and index nothing | The plan. A voter that takes over shards, as at each failover of a small cluster, would first index the backlog: about 14 s for 40 million files, at 150 ns a row. Nobody could build a view that spans two hosts. Not built |
| The predecessor sends its rows | It is often dead |
| No transfer: ask a voter for views until the earlier trees have retired | No code for pages, but during a merge stall every grant goes through the leader. Not built |
| **Voters keep the index. The new host loads pages of it, and asks the leader for views until it has all** | Chosen. The stored format and the digest are unchanged |

Inserting a row is idempotent and commutative, so pages need no common snapshot, and the leader keeps no state between them. A snapshot for a shard server has no rows any more, which removed its chunks and its buffer of deferred entries.

## Costs for each file

`scripts/measure-hand-offs --phase costs --warmup 8 --duration 10`: 300 library clients at 15,000 files/s, release builds, alternately on one idle 32-core host. Two runs with 16 shard servers, and one of the others.

| Shard servers | Leader's output, B: 5d7a3f18 | d9b25a9a | Apply time, µs: 5d7a3f18 | d9b25a9a | Shard servers' CPU time, µs: 5d7a3f18 | d9b25a9a |
|---|---|---|---|---|---|---|
| 2 | 131 | 95 | 7.2 | 1.0 | 82 | 43 |
| 4 | 180 | 107 | 14.4 | 2.1 | 133 | 86 |
| 8 | 264 | 116 | 26.5 | 2.7 | 186 | 118 |
| 16 | 418; 406 | 131; 147 | 58.9; 51.2 | 3.5; 3.5 | 253; 232 | 145; 158 |

With 2 and 4, the two followers host shards too. The apply time no longer includes decoding, which is now part of receiving. The CPU times also include another change, which serves a host's connections on one thread.
Each further subscriber costs about 2.5 B and 0.1 µs, mostly for one message for each Raft entry. That share falls as the rate rises, since there are at most 500 entries a second.

## The first lookup

Shard servers had seemed to add 17 ms under [emulated delays](emulated-delays.md). The suspects were the feed's hops and the wait for a Raft index. The counter of that wait was zero.

In the simulation, with a round trip of 4 ms, 48 clients and one lookup at a time, six shard servers took the median from 24 to 30 ms. The feed's one hop is 2 ms. Another 4 are one more lock request in about half of the lookups:
85% are a reader's first walk into that node's directory, whose name and inode are in different shards.

The rest appeared only on real clusters, and only if the benchmark started before the shards had left the leader. First lookup p50 in ms, one run each of 5d7a3f18 and d9b25a9a, five clusters at once:

| Shard servers | Start | 5d7a3f18 | d9b25a9a |
|---|---|---|---|
| 0 | At once | 35.4 | 33.2 |
| 6 | At once, so the map changes after the set-up | 51.9 | 50.9 |
| 6 | After 8 s | 38.5 | 37.7 |

A move dropped the shard's item cache. Only a release refills that, and a name that stays shared is never released. So every later first walk read the stores. A real cluster rebalances when a load starts, and has the same cost.
A stopped shard now gives each successor its most granted 4 MiB. The first version passed on nothing: building a group from reports cleared that group's cache, which had always been empty before.

| Six shard servers; two runs, p50 / p99 in ms | 15c95633 | With the handover |
|---|---|---|
| The map changes after the set-up | 48.0 / 75; 49.0 / 82 | 35.7 / 52; 34.6 / 49 |
| It has changed before | 35.4 / 46; 34.9 / 46 | 37.2 / 50; 35.4 / 46 |

What remains is the hop and the second request, about 5 ms. A host that dies still loses its cache, and its successor waits up to 100 ms for it in vain.

## The voters' apply thread

The voters still indexed every commit on their apply thread. While no voter hosts a shard, a commit is now only queued, and another thread indexes a clone every 50 ms. `measure_apply`, release build, idle host, one run each:

| CPU time, µs | On the apply thread | In the background |
|---|---|---|
| A commit of seven files, on the apply thread, compactions included | 13.7 | 2.9 |
| On the index thread | | 9.8 |
| A view, which must scan the queue | 6 | 70 |

Views are asked of the leader only while a new shard loads its rows, or across two hosts. The wrong guess was that sorted batches would be much cheaper for each row: the total fell by only 7%. The example had not set the
cut limit, and so had spent most of a commit on the formula of old logs.

The leader's threads, in ms of CPU time a second over 10 s. 300 library clients, 16 shard servers, `--time-scale 0.1 --verify`, one run each of 15c95633 and 080f1f0a. The host was saturated in the last two rows.

| Files/s | Apply | Apply, after | Index | Feed | Sessions | Raft | Lock work of all shard servers |
|---|---|---|---|---|---|---|---|
| `churn`, 10,000 | 29 | 16 | 21 | 275 | 237 | 345 | 2,105 |
| 22,000 | 109 | 62 | 48 | 313 | 321 | 342 | 4,153 |
| 26,700 before, 31,200 after, of 34,000 offered | 129 | 65 | 66 | 313 | 319 | 313 | 5,298 |
| `populate`, 861,000 before, 963,000 after | 415 | 78 | 427 | 331 | 200 | 234 | 35 |

Raft's thread applies small entries itself, so the first row understates applying.

## What ends the growth

These are extrapolations by a factor of over ten.

| Resource | Cost | Limit, files/s |
|---|---|---|
| The leader's output | 140 B a file | 890,000 on 1 Gbit/s |
| The leader's feed thread | 0.27 cores for 8,000 messages a second, and at most 3 µs a file, by the first two rows | 240,000 at worst. The third row and `populate` suggest far more |
| Each voter's index thread | 2.1 µs a file | **About 470,000.** For `populate`, 2.2 million, which is no more than the apply thread reached |
| The leader's apply thread | 0.4 µs a file with warm caches; at most 2.1 here | Over 470,000 |
| Lock work | 170 to 210 µs a file, divided among the shard servers | None, but 400,000 take about 70 cores |

The index thread could be divided by table, and the feed's subscribers among threads or followers. One host cannot offer the load that would show a gain, so neither was built.

## Checks

`tests/feed.rs` of the state crate compares a shard server's views with a voter's while shards split, join and move, and updates and pages arrive late. The simulation compares their rows in every seed, and
`scenarios/feeds.rs` covers a killed host, a gap in a feed, a failover, and the loss of all shard servers. These bugs were planted, one at a time:

| Planted bug | State test | Of 5 scenarios | Of 12 seeds with shard servers | Without the comparison of rows |
|---|---|---|---|---|
| The feed omits one name in 16 | Fails | 4 | 10 | 2 |
| A new shard loads no page | Fails | 3 | 10 | 6 |
| It builds views before its last page | Fails | 1 | 0 | |
| A page's root does not replace an earlier one | Fails | 0 | Not run | |
| A voter's readers ignore its queue | Fails | 4 | Not run | |

The seeds miss the third, presumably since their shards have one page, which arrives before the clients' reports. Without a planted bug, 200 seeds passed, and one `faults run` of 14 faults with six shard servers.
