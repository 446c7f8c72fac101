# Replay after a fence

## Problem

A commit covers a client's operations in order. A rejoin broke that: it dropped the uncommitted operations and committed later ones. At 0a3338e a cut of 15 s lost up to 7 s of
completed calls, also on a node whose files nobody had touched. About 1,100 lines then guessed which later call depended on a lost one, and `cp a b` with a remote `rm a` still lost both files.

## Options

| Option | Result |
|---|---|
| Commit each change before its reply | [5 to 17 times slower](synchronous-commits.md) |
| Replay only if no conflicting lock was granted | Almost never true: such a request is what causes the fence |
| A prototype of 140 lines, which compared only the reads of changes | Replayed 25 of 27 fences, and was unsound. Two nodes that ran `touch my_flag; test -e other_flag \|\| rm my_copy` both removed their copy, and a journal that it recreated after a lost lock corrupted SQLite |
| Compare all answers once, before the first write | Unsound by the same example: the other node can set its flag and miss ours between the comparison and the write |
| Hold every lock until the replay ends | Two replaying clients can deadlock. Not built |
| Also call a replay clean if no other client was granted a key that it wrote | Shards keep no history and are not replicated, so they cannot tell. Not built |
| **Log the answers too, and run everything again in order** | In use. A clean replay is an execution by a slow client, so it needs no further argument |

## Details

- **The log** has the arguments of each write and a 63-bit hash of each read. Logging the resulting chunk, as the prototype did, keeps references to blocks that a later commit frees.
  Reads of chunks are not logged, since the inode item changes with them.
- **Order** comes from one counter, the log's size, which a change raises while it holds its item shards. An answer only reads it. A thread omits an answer that it has given since the last change.
- **Size.** The log counts toward `dirty_limit`; in the prototype 500 overwrites of 1 MiB held 562 MiB. Reads never wait for it. Past twice the limit, further answers count as changed.
- **Cached pages** answer at unknown times. Such a file is compared before each destructive change, again only after a release of its lock, and where its caching ended.
- **Modified pages** could not simply join the log: the invalidation that produces their writebacks waits for reads, which wait for the replay. They follow it instead. Its last operation takes their
  exclusive locks, which are kept until the invalidation has ended. A store is an operation only from its writeback on, so a read between the two is compared only if its file is still cached or another change was uncommitted.
- **`stat` and permission checks** send the same request. Reading the caller's kernel stack would add 15 µs to each step of a walk. So a reply's size and times count as an answer unless that thread next looks up a name
  in the directory or opens the file. Each of those has a check of its own, so none withdraws a `stat`.
- **Moves and changes of owner** are announced after the replay. A move lock inside it could wait for a user that waits for one of the blocked calls.

## Mistakes

- **A released file lock.** The design stopped only for locks that were held at the fence. But a client can lock, write, unlock and be cut off. The next holder reads the old value, the replay finds nothing
  changed and writes inside that critical section, and the update is lost. Taking the lock again during the replay would also need every unlock to wait for it. So an unlock or downgrade now commits first, as on NFS.
  That costs one commit for each unlock on a client with uncommitted changes; the effect on throughput is unmeasured.
- **An append whose offset was returned** was first repeated at the new end, as a changed answer. An existing test showed that `sync` then confirmed a record at an offset where it was not. It is now dropped.
  A mount's appends are repeated, since their file position is not promised after another node's change.
- **Pausing the sweeps was not enough.** A sweep that already waited for the cut-off client's lock got it through the fence, and deleted an open `O_TMPFILE` file. Ending a sweep after a wait of a 100th of a lease
  starved sweeps on slow networks. It now ends after half a lease, and the leader starts no sweep while one waits for a client that has been silent for that long.
- **The pause is soft state.** A simulated failover between the fence and the rejoin lost such a file. A new leader now pauses for three leases.

A model that tested real mounts then found these:

- **No directory time from a cached lock was logged**, since it was taken for a walk's. The flag example with a directory's mtime as the flag removed both copies. The fix has a cost: `git` and `realpath` call `lstat` on
  ancestors, and another node's unrelated create there makes that replay unclean. Ignoring all directory times would avoid it, and would bring the loss back.
- **Directory times were written anew**, so `tar` reported a changed file after a clean replay. The logged time is now kept unless the stored one is later.
- **A remote `open` of the old file**, which is what causes the fence, dropped a rename over it and all later work. The deletion is now repeated as an orphan.
- **The lookup and open of `echo >> log`** counted as reads of its size. They now count only for permissions.
- **Any uid's lost lock** dropped the modified pages of all. Only those that this uid can have modified are now dropped.
- **A sweep on a mount that was itself cut off** continued after its rejoin. The half lease now covers every wait of an orphan. That still lost files in 2 of 8 rounds,
  since a request for a sweep can wait in the network until the cut ends. A client whose lease has expired now ignores it.

## Directory times are answers

A directory's time that `stat` has returned is compared like any other answer. So git, `realpath` and bash's `cd` get their uid [refused](bugs/clients-ancestor-stat-refuses-uid.md) if another node creates an unrelated name in an ancestor during a fence.
The alternative, never comparing directory times, lost committed data in the [flag example](audit-fences.md#findings). A refusal is safe, so the comparison stays, except in an [unseen replay](unseen-replays.md). How often it happens on a busy cluster is unmeasured.

## Measurements

The shares of clean replays are from before those six fixes.

Four mounts, three servers and three stores on one shared 32-core host at a load of 60 to 100, with the dev profile and a lease of 2 s. One mount was cut off for 3 s at a random time, twelve times for each row.

| Workload | Fences | Clean | Changes in the log | Why not clean |
|---|---|---|---|---|
| `pipeline`, 20 tasks/s | 10 | 10, of which 4 had no change | 0 to 84 | |
| `pipeline`, 100 tasks/s | 12 | 8, of which 1 had no change | 0 to 182 | A polled `.exitcode` appeared (2), or a task directory was changed (2). One of the four dropped changes |
| `shared-directory`, 1,000 files/s, with a waiter that forces the fence | 12 | 12 | 1 to 146 | |
| `churn`, 1,000 files/s, `--time-scale 0.05` | 12 | 4 | 4 to 101 | Another node removed a file that the mount had just used. Removals are frequent, so all eight dropped changes |

The goal of 9 in 10 under `pipeline` is met at the lower rate and missed at the higher. The remaining cases are changed answers of the same form as the flag example, so comparing values cannot accept them.
Each replay took under 1 s from the notice of the fence, the new registration included. One of 1,002 changes took 0.6 s.

The log's cost was measured with `bench private --clients 1` for 4 s, through the library, in the release profile. Runs with and without logging alternated, at a load of 55 to 170. The host has no instruction counter.

| Log | User and system time per file without it, µs | With it | Medians |
|---|---|---|---|
| One vector for each thread | 43.0, 42.6, 50.2, 49.8, 43.2 | 48.1, 48.6, 50.0, 44.2, 50.9 | +13% |
| The same, with `--time-scale 0.02` | 66.9, 52.8, 62.1, 54.7, 58.0 | 81.9, 72.1, 69.9, 69.4, 77.5 | +24% |
| **Segments of 512 steps** | 50.5, 48.1, 47.0, 43.4, 43.4 | 51.6, 49.9, 53.5, 45.2, 47.8 | +6% |

The target of 5% is missed, by less than the noise. A profile of the first design showed mostly page faults and copies. Short lifetimes probably cost more because the log reaches `dirty_limit` early, so
that fewer files are created and deleted within one transaction; that row was not repeated with segments. Encoding the steps as bytes should halve the log, and was not tried.
