# The leader under 600 clients

`separate-machines.md` left three problems: mass unmounts and failovers deposed the leader, the first lookup took 340 ms at p99, and
the lock task had little headroom. The first is solved, the second improved, and the third hardly changed.

Figures are single runs of `churn` with 600 library clients of 4 threads on 30 four-core virtual machines, 7 eight-core servers and 16
two-core stores, at `opt-level = 2` without LTO. Unless stated otherwise they offer 40,000 files/s and time 15 s after a warm-up of 20 to 35 s,
so they are not steady state: deletes are half of creates, and many path walks are a client's first. Each series had other machines.
Compare only within one.

## Elections

| Change | Reason |
|---|---|
| Raft, applying commands, the lock task and relay connections have their own threads and sockets | Any of them could delay a heartbeat. A simulation runs the same tasks on one thread |
| One task owns the soft state. Leases are outside it, and each stream has its own queue limit | Timers and `status` blocked threads on the mutex, and renewals queued behind reports |
| A stream opens, and its commits apply, before its report is processed | Commits resume with the election |
| Removing a client retires its slot in the holder bitmaps; one sweep later serves all removals | Each removal scanned nearly the whole table |
| A server holds a session request for up to a quarter lease while it is not the leader | Clients otherwise back off for up to 0.8 s |
| A relay sends heartbeats, and ends its streams when the leader changes | A silent relay or leader was noticed only by missing renewals |
| All requests of a node share one leader hint | A client's first commit asked server 0 for the map, and waited 2 s if that was dead |

These were built together. Afterwards:

| Fault under load | Elections | Longest operation | Other |
|---|---|---|---|
| 600 clients close at once | 0 | | All were unregistered within 30 ms |
| A store is cut off | 0 | 0.39 s, as without a fault | |
| A relay is cut off | 0 | 2.1 s | Detection takes 0.6 s; then 100 reports are processed one by one |
| Leader killed; 0.6 million lock ranges | 1, after 1.6 s | 5.4 s | Commits resumed within 3 s; lock recovery took 3.4 s |
| Leader cut off; over 1.2 million ranges | 1, after 2 s | 10.2 s | Lock recovery took 7.5 s |
| Leader killed; 0.6 million ranges; reports added group by group (8c2d21d) | 1, after 1.6 s | 4.2 s | Lock recovery took 2.2 s |

The old build also survived one mass close of library clients, so that row does not prove the fix for mounts. Recovery is still serial and linear
in the table. Groups are independent, so several threads could build them.

## Latency

| Series | Build or change | First lookup p50 / p99, ms | Lock task busy |
|---|---|---|---|
| A | 81bde74; packets every 0.4 ms, Raft entries every 2 ms | 91 / 224 | 87% |
| A | The allocator never returns memory | 84 / 223 | 89% |
| A | The same, with 1 ms and 4 ms | 67 / 181 | 87% |
| A | 81bde74 at 4,000 files/s, 5 s of warm-up | 51 / 92 | 21% |
| B | 81bde74 with 1 ms and 3 ms, now the defaults | 70 / 204 | 77% |
| B | Renewals start at a random phase | 61 / 131 | 80% |
| C | f3d0925, before this work | 80 / 178 | 74% |
| C | 8c2d21d, which also has fewer round trips (`lock-transfer.md`) | 56 / 146 | 84% |
| C | The same, with 0.3 ms and 1 ms | 70 / 198 | 90% |
| D | 8c2d21d | 40 / 108 | 74% |
| D | Five servers | 44 / 128 | 73% |
| D | Five servers, 2 ms and 5 ms | 45 / 106 | 66% |
| D | Five servers, the lock thread pinned to a core | 44 / 102 | 66% |

- Renewals carry idle releases and reclaims, and clients that connected together sent them together. The lock queue's p99 fell from 15 to 7 ms with the random phase.
- Shorter batching intervals were expected to cut latency. They raise it, since the extra wake-ups slow the lock task.
- In the first run, session threads spent 1.1 s per second on views, mostly blocked by commits being applied. Now the applying thread builds
  those views between two commands. This has no latency figure of its own.
- In series D a commit took 7.4 ms at the leader, and the round trip from a relay to the leader 3.8 ms. A first lookup needs two to four
  round trips through a relay and a commit, so a p99 of 50 ms probably needs a design without the relay hop.

## Throughput

With 90,000 files/s offered, the lock task is always 99% busy, and no other server thread over 50%.

| Series | Build | Clients | Files/s |
|---|---|---|---|
| B | Before the reduction of round trips | 600 | 53,800 |
| C | 8c2d21d | 1,020 | 44,300 |
| D | 8c2d21d, five servers | 600 | 65,900 |

The old build's peak was not measured. At 40,000 files/s its lock task was no busier than the new one, so the cost per file has not fallen.
A message costs 17 to 23 µs, and its profile is flat: about 43% in the holder table, 12% in passing messages on, and 8% each in the wait queue,
the allocator and transfers. A recorded trace replays at 10.5 µs a message on one thread of the development host.

| Attempt | Result |
|---|---|
| Holder bitmaps instead of sorted client ids | No visible gain per message. Kept, since they make removal cheap |
| Sorted blocks with integer key prefixes instead of `BTreeMap` | 10.5 → 10.25 µs on the trace. Dropped: the time presumably goes to the first cache miss on a key, not to comparisons |
| A higher priority for the lock thread | None |
| Splicing several index rows into a chunk without repacking it | Applying commands went from 48% to 43% busy, on different machines |

Doubling the capacity needs lock tables on several threads, which was not built. A request is granted atomically across groups, a transfer
joins a name and an inode of different groups, and a stream's grants are numbered in one sequence.
