# Lock shards

Every lock message crossed a relay to one leader. On 600 mounts that stopped at about 65,000 files/s, and a first lookup took 44 ms at the median. A machine answers about
45,000 request packets a second whatever its cores, so the target of 120,000 files/s needs many machines that talk to clients. Losing the leader together with one client also
stopped every other client for a lease. The last commit with all locks on the leader is the parent of 804d7c2; 5523b82 is the last one that was measured on 600 mounts.

## What a shard is

| Option | A move | Why not |
|---|---|---|
| One table on each server, and a full report whenever its keys change | Simple | A dead host's keys go to several servers, and each would rebuild its whole table |
| One table on each server, and reports for the gained keys only | Least work | Every message needs a check of which epoch owns which part, on both sides, also for keys that leave and return |
| **Several tables on each server, whose keys never change** | Drop one table and recover others | A request for two shards of one server is two requests |

Only the last was built. A shard's id is its epoch. Keys are ordered by (hash of the inode group, key) and a shard is an interval, so one mechanism splits between groups, between the
directories of a hot group and between the names of a hot directory. A client's group is not split unless it is a large part of a host's load, which keeps a name and its inode together in its own directories.

A cluster with few clients keeps one shard on the leader. With 60 simulated clients, a 2 ms round trip and a 2 ms sync (`CLIENT_COUNT=60 SHARD_SERVER_COUNT=10 REBALANCE_MESSAGE_RATE=200` for the cost tests, at 804d7c2):

| | One shard on the leader | 12 hosts | 12 hosts, commits relayed |
|---|---|---|---|
| `churn`: first lookup, mean ms; requests and all messages per file | 11.8; 0.50, 1.72 | 13.6; 0.55, 2.09 | 15.3; 0.55, 2.15 |
| `shared-directory`: the same | 11.2; 2.01, 4.36 | 14.7; 3.00, 8.07 | 17.5; 3.00, 8.06 |
| `pipeline`: requests per task | 9.1 | 20.6 | 20.8 |

A host hears of a commit one or two hops after the leader, and a name no longer brings an inode of another shard. So shards buy capacity, and cost latency until the leader would queue.

## Recovery

A new shard that lacks a report must not grant what that client may hold, and the old host may still be granting to it.

- **Handover.** The first plan was to copy the old table to its successors. Only the silent clients' share is needed, since all others report anyway, so the successor asks for that after one tick without a report.
- **Reservation.** Without a handover, a stand-in client holds every key in the strongest mode that the reports leave possible. Requests wait for it as for any holder, and the grant policy needed no change. A
  report also lists which of its exclusive inodes are open elsewhere, so only those unlinks leave orphans.
- This is safe only because a shard acts on no log entry after its move. Otherwise the old host could see a fence or a commit, and pass on a lock that its holder has reported to the new one.

Losing a host together with a client still stalls, for 1.1 leases, those keys of that host that no other client holds. A standby would need a round trip before each grant, and was not built.

With real processes on one loaded host (a development build, 200 library clients at 1,500 files/s, 7 shard servers), new shards finished their recovery 60 to 150 ms after their map. The longest operation took 1.3 s when the leader
was stopped, 1.1 s when a host was, and 0.13 s when one was drained. A stall of 1.2 s as the stopped host returned is unexplained, and did not recur in a second run.

## Requests over several shards

The plan was wound-wait by (hybrid time, client id). That needs priorities in revocations. Taking the parts in map order has no cycle and changes no message, and only an operation that has lost its locks twice does it.
Counting all requests instead of losses was rejected, because a cold path walk makes five without any contention. A listing of a split directory pins from its first attempt, since each attempt revokes all writers.

Separate streams also broke an unstated assumption: a grant could no longer be trusted to include the client's own acknowledged commits. Its view is now dropped if it is older than the last outcome.

## Real machines

804d7c2 on 3 eight-core servers, 12 four-core shard servers, 24 stores and 50 client machines, about 3 ms apart, with `--time-scale 0.2`. One run each, with no wrong answer:

| Load | Result |
|---|---|
| `churn`, 1,000 library clients, 121,000 offered, merging off | 113,600 files/s; first lookup p50 139 and p99 734 ms; the leader 37% busy |
| `churn`, 600 library clients at 40,500 | First lookup 37.5 and 85 ms. A commit took 11.3 ms at the leader and 19.4 at a relay |
| `shared-directory` | 9,000 to 11,000 creates/s, and 22,000 to 25,000 after the split by name |

| Finding | Change |
|---|---|
| The relay was a fifth of a first lookup, and the leader got only 5,400 to 7,800 session messages a second | Sessions are relayed only above 15,000 |
| The two followers were the busiest hosts | They get no shards once there are three shard servers for each |
| Hosts became slow under their load, lost it, and got it back after 5 s. The map changed every few seconds | The delay doubles, and such a host gets a quarter or a half less |
| A host received about 15,000 packets a second, of which up to 1,000 only carried idle releases | Those wait for another packet on a busy connection |

These four have no figures of their own from real machines.

A host's TCP segments were several times its messages, partly because a connection with 10 messages a second acknowledges most of them separately. In a model of that traffic on loopback, `TCP_QUICKACK` in four variants took 1.62 segments
per message to 1.52 to 1.55. It was not adopted.

Allocating each new inode from a group in its directory's shard would save `pipeline` its second request. It was not built: a hot directory's shards contain no other group, and a rebalancer would chase its own effect.

## Moves caused moves

08b0916 ran on 5 servers, 24 three-core shard servers and 48 stores, through mounts. At 40,500 files/s on 600, a first lookup took 23.7 ms at p50 and 87 at p99. A host with 100 ms of delay cost nothing, and one that was cut off
about 1.5 s. Three other runs failed, without a wrong answer:

| Run | Result | Cause |
|---|---|---|
| 121,000 files/s offered on 1,000 mounts | About 100,000, and after 48 s a collapse to 5,000 to 30,000 | Hosts were slow by turns, for 2.4 s each. Each lost its shards, which slowed others, and the map changed every 1 to 2 s |
| The same with `--observers` | No progress for 20 s | One shard had 470,000 ranges. Applying its reports made each new host seem down, so it moved on before it served |
| The leader and 8 of 600 mounts cut off | Calls of 12 and 19 s | Not established, since the servers' logs were lost. It does not occur in the simulation. Probably a move whose handover failed, and then that loop |

The wrong guess was that a move is cheap enough to be the answer to any slowness. A second feedback made hosts slow: every message waited for the newest index that its client had seen. On one host 135 connections waited on
average, each of 390 entries a second woke them all, and its apply thread was busy 65% of the time on 32% of a core.

f2d03f5 made these changes together. None has a figure of its own:

- A request waits for no index, and a release only for its client's last commit of those keys. One task watches the outcomes of all held releases.
- A host reports from its own thread, so lock work does not look like a failure.
- One slow host at most loses its shards in three leases, after 6.5 s, and never while it recovers a shard. Nothing moves voluntarily during a recovery or while a client is silent.
- Corrections of a small imbalance back off to 12 leases. The limit of four shards for each host had forced a join at every eviction, and is now eight.

A recovered group is also built in one pass. 840,000 reported locks of one directory took 4.4 s, or 6.3 with a reservation, and now 2.5 and 2.2 (a development build on an overloaded host, one run each).
That is still serial and still seconds: shards are split by their messages and not by their size.

## Checks

`shard_model` explores 0.7 million states for one move and three grants, and 10.4 million for two moves and two grants. Removing any of its 11 rules gives a counterexample. Its first counterexample was the model's own: it lacked
grant numbers, so a repeated early release undid a later grant.

These bugs were planted in the code, one at a time. The tests are in the client's `shards.rs` and `early_releases.rs`.

| Planted bug | Failing test | Of 60 simulation seeds |
|---|---|---|
| A successor grants without all reports | `successor_grants_only_reported_locks_…` | 6 |
| It ignores what is open elsewhere | The same | Not run |
| A handover is empty | `planned_move_waits_for_no_client_…` | 6 |
| A client accepts grants of a replaced shard | `no_increment_is_lost_…` | 0 |
| Releases and requests carry no Raft index | `lagging_host_passes_a_lock_on_…` | 0 |
| An early release is not held | The same, and two more | 40 |
| A refused record's contents are passed on | `extents_of_a_refused_record_…` | Not run |
| No read index for an unlocked time | `unlocked_directory_time_…` | Not run |
| A grant's old view is used | `grant_that_arrives_after_a_later_commit_…` | 0 |
| A name brings an inode of another shard | `name_brings_no_lock_or_contents_…` | 20 |
| Parts are never pinned | `operation_on_two_contended_shards_finishes` | Not run |
| Their pins never time out | `hot_directory_is_split_by_name_…` | Not run |
| An unreachable host keeps its shards | `host_that_several_clients_cannot_reach_…` | Not run |

The fourth and the tenth passed at first, and their tests were written for them. The seeds had no host that lagged without losing its shards. With a new fault that stalls one link after
another for a moment, 3 of 90 catch the missing Raft index.
