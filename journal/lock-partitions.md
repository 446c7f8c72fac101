# Lock partitions

On 600 machines the leader's one lock thread saturated at about 50,000 messages a second ([six-hundred-machines.md](six-hundred-machines.md)), and
tuning it had failed ([leader-capacity.md](leader-capacity.md)). The aim was three times that capacity.

## Options

| Option | Cross-group requests and transfers | Why not |
|---|---|---|
| A thread for each partition | Need a commit protocol between threads, and grant numbers for each partition | A transfer would wake two more threads |
| A pool of lock threads over partitions with mutexes | Lock several partitions | Keeps both hand-offs, and adds threads on 8 cores |
| **The session threads, over partitions with mutexes** | The same | |

Only the last was built. It leaves the protocol unchanged.

| Obstacle | Solution |
|---|---|
| A request is granted whole | Its partitions are locked in index order. The thread that ends its last blocker evaluates it again; meanwhile it stays queued |
| A transfer joins two groups | A release locks the partitions of its transfers, and keeps them until the grant. Partitions that are known only later are tried for about 100 µs, and the transfer is otherwise left out, which is always allowed |
| A stream's grants have one sequence | A grant is numbered and queued under one mutex of its stream, before its partitions are unlocked |
| A report replaces a client's locks | That locks all 64 partitions, but only hands each its share. A partition adds it before its next use, and a new leader on four threads |

## The first version lowered the peak

`churn` with 600 library clients, three servers and three stores on one 32-core host, at `opt-level = 2` without LTO. The leader had 8 cores to itself. A cell has
the three alternating runs. These short runs consist largely of first walks, and are not steady state.

```sh
scripts/measure-leader DIR --servers 3 --leader-cores 8 --runs \
    '--threads 2 --rate 30000 --time-scale 0.1 --warmup 16s --duration 8s' '--threads 4 --time-scale 0.1 --warmup 8s --duration 8s'
```

| | One lock thread (be1e1ba) | Partitions (383b370) |
|---|---|---|
| At 30,000 files/s: first lookup p50, ms | 24.5, 20.6, 20.8 | 23.9, 16.4, 16.5 |
| p99, ms | 62, 110, 80 | 51, 35, 35 |
| Cores for sessions and locks | 1.41, 1.34, 1.38 | **2.72, 2.59, 2.70** |
| Peak, files/s | 45,700, 47,800, 49,600 | **34,300, 37,200, 30,600** |
| Wait for partitions at the peak, s/s | | 1.4, 2.7, 2.1 |

The guess had been that 64 partitions make contention rare. Timers on each partition showed otherwise. These changes followed together:

| Finding | Change | Its own effect |
|---|---|---|
| A request under a ticket listed the held locks of its whole path, so it and the release that unblocked it locked the root's partition and that of the run's directory | An operation's first four requests omit the shared locks that it holds | Locks per request 2.5 → 1.4. Per message, the root's partition was locked 0.28 times and is now not among the ten busiest; the other 0.65 → 0.49 times |
| A message for a stream of another thread woke that thread, with a system call under the mutex | A relayed stream is woken when its next packet is due | Not measured alone. `write` is now 0.6% of the session threads' samples |
| The sweep after 600 clients closed took eight times as many steps per tick as before, up to 0.4 cores | The old total | Not measured alone |

The run's directory and the 256 shared directories are in one inode group, whose partition is still locked for about a quarter of all time in the table. So the table
can use about four cores on `churn`, and one on `shared-directory`. Splitting a group needs ranges that span partitions, and was not built.

A thread that is preempted with a partition locked stops the others. On a host with a load average of 400, waits were half of the time in the table.

## Result

The same series, against a build that also has pipelined commits, 10% fewer messages per file and the changes below. Only the first pair of runs had a quiet host.

| | One lock thread (be1e1ba) | 2b58730 |
|---|---|---|
| Wait of the virtual processors for the host's, s | 0.4, 83, 157 | 0.3, 240, 201 |
| At 30,000 files/s: first lookup p50, ms | 19.8, 21.2, 36.7 | 12.5, 30.4, 30.1 |
| p99, ms | 71, 93, 71 | 23, 75, 67 |
| Cores for sessions and locks | 1.32, 1.29, 1.36 | 1.78, 1.84, 1.84 |
| Peak, files/s | 50,200, 39,500, 43,500 | 55,800, 37,300, 41,400 |
| At the peak: the lock thread; the mean session thread | 93%, 75%, 76% | 44%, 33%, 36% |
| Wait for partitions at the peak, s/s | | 0.20, 0.37, 0.27 |

**Three times the capacity was not shown.** At the quiet peak the other 24 cores were 94% busy, so the load generator was the limit. The leader handled 70,000 messages a second with its
session threads and the thread that applies commands about half busy, which suggests about twice the old capacity. The price is a third more CPU for sessions and locks.

Parallel lock recovery has **no measured gain**. The leader was killed under 600 library clients in four runs of each build, at load averages of 87 to 270 and with only 23,000 to 50,000 ranges.
No run had a wrong answer or a fence. Recovery took 0.5 to 1.3 s at bb8595c and 0.7 to 1.2 s at a3684fd. The rates were 2,400 to 7,500 and 2,900 to 3,900 files/s, so the partitions may be
slower on a host that is this overloaded.

## A listing stalled all writers of its directory

On 600 mounts, `shared-directory --threads 4 --rate 11000` reached 6,865 creates/s at 965447d, since each listing stopped every client for 4 to 5 s. The partitions and
prefix locks were suspected. A profile showed another cause: each holder answered the listing by releasing the whole directory, and for each such release the leader visited
every client's names, with the partition locked.

`lock_release_steps` counts those visits. Per file, from `shared_directory_stays_within_its_costs`, with `DURATION_FACTOR=3` for 60 clients:

| Change | 20 clients | 60 clients |
|---|---|---|
| None | 14.0 | 38.0 |
| A release lists only the names that its client holds | 5.7 | 5.9 |
| Absent names that a listing has downgraded expire. They had stayed until the lock cache was full | Not measured | 32.4 |
| Both | 5.8 | 6.0 |

The messages per file are unchanged. Also, a widened revocation now releases only its original name if the client holds no other; that was not measured alone. Widening only one pending
revocation at a time was tried first, and raised the messages of a phased `unlink` from 0.68 to 1.15 per file.

600 library clients ran `bench shared-directory --threads 4 --rate 5000 --warmup 8 --duration 15` on one overloaded host (32 cores, load average 43 to 54), once for each build:

| | f891091 | With the changes |
|---|---|---|
| Creates/s | 1,391 | 3,525 |
| Listing, s | 15.1 | 0.9, 1.4 |
| First lookup p99, ms | 1,653 | 478 |

A release build of 2afa08e, which includes the changes (93896c6), ran `bench shared-directory --clients 600 --threads 4 --rate 11000 --warmup 8s --duration 15s --keep` three times
on [a 32-core machine that ran nothing else](comparison-with-v0.1.0.md#commit-2afa08e-against-v010), each time on a new cluster without mounts:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Files/s | 10,956 | 10,955 | 10,958 |
| Started files/s | 11,012 | 11,011 | 11,011 |
| Fewest creates in one second | 10,819 | 10,824 | 10,831 |
| The two listings, s | 0.46, 0.74 | 0.46, 0.68 | 0.16, 0.60 |
| First lookup p50 / p99 / p99.9, ms | 12.65 / 28.70 / 42.21 | 12.45 / 29.62 / 45.35 | 12.52 / 26.35 / 38.54 |
| Submit p50 / p99 / p99.9, ms | 3.80 / 35.13 / 71.83 | 3.83 / 37.49 / 79.69 | 3.90 / 28.70 / 59.51 |

No run had a wrong answer or an error, and the creates per second show no stall. No build without the changes ran in this series, and the run on 600 mounts was not repeated.

## Other changes

- A follower relayed on one thread, which saturated with three servers. It now has one thread and connection for each of its share of `session_threads`.
- A relay that was cut off only from the servers kept sending heartbeats, and one of its clients was once fenced. It now stops them when Raft hears no leader.
- openraft follows each entry with an empty request that raises the commit index, so seven servers exchanged 24 packets per entry. The next entry now replaces that request.

The batching intervals and the relay hop are unchanged. Halving `relay_packet_interval` should save 0.5 ms per round trip to the leader, for 12,000 more packets a second.
A shorter `raft_entry_interval` gains little where a sync takes 2 ms. Direct sessions would need over 100,000 packets a second, which is more than an echo server handled on those machines.

## Tests

The simulation runs the partitions, but on one thread. A test runs six random clients on their own threads, with reconnections, messages of replaced streams, and versioned transfers.

- It found a bug older than the partitions: a release could unblock two requests of one client, and the second grant carried contents that the first had let the client change (52aadfb).
- At first it caught **none of five planted races**, since threads hardly ever interleaved at the right points. It now sleeps at random before locking a partition and before sending, uses mostly narrow
  requests, and checks after each grant that the table has all of the client's locks. It has since caught a grant sent outside its stream's mutex, an offer used after an unlock, and a stream checked
  before its partitions were locked, for a request and, in one run of two, for a release. A grant to a closed stream's waiting request has its own test.
