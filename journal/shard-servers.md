# Shard servers, and the roofline at 120,000 files a second

## Problem

One machine answers about 45,000 requests a second whatever its cores, and moves 50 to 90 MB/s on each core. `churn` at 120,000 files/s needs
15 to 30 machines for its lock traffic, each with a current log index. That is too many voters, and more copies of the log than one machine can send.

## Roofline

For 18,000 commits a second in 333 Raft entries, 5 voters, 24 shard servers and 40 stores. The record size and apply time come from `measure_apply`
([log-index.md](log-index.md#tails-and-runs)) and the store bytes from [store-traffic.md](store-traffic.md). The rest is arithmetic. A message is a
packet and its answer or acknowledgement; lock traffic is left out.

| Role | Messages a second; per file | MB/s; bytes per file | Applying: cores; µs per file |
|---|---|---|---|
| Leader, 5523b82, if it fed 24 servers itself | 15,300; 0.13 | 305; 2,540 | 1.6; 13.5 |
| Leader: 6,000 from relays, 2,700 to followers, 670 to shard servers, 150 probes, 500 from stores, 500 from workers | 10,500; 0.09 | 30; 250 | 0.29; 2.4 |
| Follower: 4,500 commits, 1,500 to the leader, 670 from it, 1,300 to shard servers | 8,000; 0.07 | 24; 200 | 0.29; 2.4 |
| Shard server that passes the log on to four; one that does not | 1,700; 333 | 22; 4.3 | 0.29; 2.4 |
| Each store: 1,350 commits, in at most 500 syncs, and about 200 merge requests | 1,600; 0.5 for all | 72; 24,000 for all | |

So the three limits were the apply thread, the leader's bytes, and the stores' bytes. Packets limit only the lock traffic.

## How the log reaches them

The options were compared on paper.

| Option | |
|---|---|
| Raft learners | The leader sends every copy, keeps the log for the slowest, and each join is a membership change under the restart rule |
| A feed of only a shard's own rows | The least bytes, but the leader filters for each, and a moved shard must rebuild its index |
| Entries through a tree before they commit, and commit notices from the leader to each | One hop instead of two, but 8,000 more messages a second at the leader, and uncommitted entries to discard |
| **Committed entries through a two-level tree** | Chosen. Any replica can be a source, since committed entries are the same everywhere. It costs 1 to 2 ms more than a direct feed |

The followers have the entries anyway, so they are the first relays. They used to hear of a commit with the next entry, up to 10 ms later. A follower
that holds a shard or passes the log on must hear at once, which doubles the followers' messages.

The leader first fed six members, as in the roofline. On separate machines (804d7c2, 113,600 files/s), commits were fewer and larger than assumed: 5,300 a second, and 2.5 MB/s of log. The
leader was 37% busy, and the followers, which also relayed sessions and held shards, were the limit. It now feeds 16, and starts an entry every 2 ms instead of 3. Neither change was timed by itself.

The leader probes each member five times a second and plans the tree from the answers. One figure decides a member's condition: the time until it
confirms the leader's applied index. It covers a slow link, a slow source and a slow processor. A slow source also delays its subscribers, so
it loses them after two late probes, and counts as slow only after 20.

## Hosts that fell behind the log

On 1,000 mounts with 24 three-core shard servers (08b0916), a dozen hosts in turn counted as slow for about 2.4 s, and each move of their shards cost more than it cured. On the worse machines applying was
55 to 71% busy in wall time with 31 to 38% of a core, so the thread was mostly waiting for a processor or for readers, and messages waited up to 130 s each second for the log. These changes were made together:

| Change | Reason |
|---|---|
| A commit sweeps two rows for each of its own instead of eight, and the leader pauses between its steps | By arithmetic, each retirement added 0.75 of a core for 2 s, on every server at once |
| The threads that receive and apply the log run at niceness -10 | Every message on the host waits for them |
| A shard server answers probes on its own thread | A shard's recovery blocked them for over a second, and the host counted as down |
| Slow after 20 late probes instead of 8 | 1.6 s is shorter than a recovery |
| A late host keeps its direct feed, and followers relay first | Two late probes rearranged the whole second level, onto hosts that were busy while the followers were 19% busy |

## Slow and silent nodes

Operations in 10 simulated seconds by two clients that commit and read, with five voters 4 ms apart, before and 10 s after one node gets 100 ms of delay
(`slow_nodes.rs`):

| Delayed node | Before | After | Mechanism |
|---|---|---|---|
| Leader | 999 | 998 | It asks each voter for its round trip to a majority, and hands over to the best |
| Follower | 999 | 1,000 | None needed in Raft |
| Store | 999 | 999 | Readers avoid it until a background probe is fast. A reader used to retry it every 5 s, and batched reads never avoided it |

A follower now campaigns after 1.0 to 1.2 s instead of 1.5 to 1.8. With the leader cut off, relayed clients committed again after 1.35 s. Shortening the
other Raft timeouts too was wrong: a handshake with a delayed server takes 420 ms, and openraft's periodic heartbeats then delayed confirmation rounds.

## Memory

The leader of four clients had grown from 43 to 663 MiB in 46 minutes. At 5523b82, with four library clients at 1,500 files/s, in MiB:

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 8.5 | 9 |
|---|---|---|---|---|---|---|---|---|
| A follower | 60 | 70 | 82 | 93 | 107 | 115 | 141 | 122 |
| The leader, above that | 84 | 139 | 196 | 229 | 231 | 235 | 236 | 253 |

It was no leak, but two bounded structures that fill slowly. A follower's growth is the Raft log, which takes 1.5 times its size on disk and was first purged in minute 9.
The leader's levelled off in minute 4. Its only large cache was that of released items, 128 MiB by a count that omitted most of its overhead; we did not profile the heap.
With the new cache and `raft_log_size=8MiB`, the same load left the followers level at 58 MiB (anonymous memory, a debug build). The leader had 120 MiB in minute 2, 170 in minute 4 and 203 when the run was
stopped in minute 6.5. That is within its caches' limits, but the run was too short to show it level off. A longer run [found a leak](bugs/known-k31-leader-memory-grows.md).
