# The log index

## Problem

Every lock grant asks which unmerged trees hold items of its ranges. After a merge stall there are 3,000 to 12,000 trees, thousands
of cuts and tens of millions of names, and 600 clients may write one directory. The index is in the replicated state, so commits,
cuts and retirements change it under one lock, and a Raft snapshot clones it.

## Options

The last was built, and filters were measured alone (below). The other figures are arithmetic.

| Option | Why not |
|---|---|
| A persistent map with an entry for each name and tree | A 32-byte entry in nodes that are 60% full is about 110 bytes a file (name and inode): 4.4 GB at 40 million files. A retirement removes every entry |
| One immutable index for each cut, dropped whole | A point view probes every cut. Merging the indexes needs O(entries) steps in the state machine |
| A filter for each tree | A point view probes every tree, and a filter cannot answer a range |
| **Sorted tables shared by all trees, in packed chunks, with lazy deletion** | Chosen. Rows of retired trees occupy memory until a sweep |

A row is (inode, fingerprint, tree id, sequence). A chunk holds up to 128 rows, each column as offsets from its minimum in the
fewest whole bytes. Tree ids are consecutive and retire in order, so a retirement raises one watermark. The leader proposes the sweep
as separate commands, because a sweep driven only by commits would stop exactly when the index limit stops the commits.

The planner's key ranges are derived from the same rows, on a clone, so a tree stores only its sampled keys.

## Measurements

`cargo run --release -p logmerge-state --example measure_log_index`: the state machine alone, one thread, system allocator, 4,000
files a tree, 200 files a commit, 600 trees a cut. One run on a shared 32-core host at a load average of 58, so the times are
rough; the sizes are exact. Views are of random files, so they miss the CPU caches. Commit is a median and the views are means.

| Directories | Trees | Bytes a file | Commit | Name view | Inode view | Cut | Retire all | Planner inputs (no lock) |
|---|---|---|---|---|---|---|---|---|
| 20 files each | 30 | 14.5 | 46 µs | 1.4 µs | 2.1 µs | 0.05 ms | 0.06 ms | 2 ms |
| | 300 | 14.5 | 44 µs | 2.1 µs | 1.6 µs | 0.5 ms | 0.6 ms | 13 ms |
| | 3,000 | 14.5 | 43 µs | 3.7 µs | 4.0 µs | 1.1 ms | 9 ms | 134 ms |
| | 10,000 | 14.5 | 35 µs | 4.8 µs | 5.4 µs | 1.5 ms | 39 ms | 612 ms |
| One, shared | 30 | 9.8 | 189 µs | 1.2 µs | 1.5 µs | 0.06 ms | 0.1 ms | 1 ms |
| | 300 | 10.8 | 386 µs | 1.4 µs | 1.6 µs | 0.6 ms | 0.4 ms | 11 ms |
| | 3,000 | 9.8 | 798 µs | 4.3 µs | 4.4 µs | 1.6 ms | 12 ms | 173 ms |
| | 10,000 | 10.8 | 1 ms | 6.4 µs | 6.6 µs | 3.3 ms | 62 ms | 704 ms |

A file is two rows, so a row takes about 5 bytes with its share of the chunk overhead. Small directories add their time entries.
At 10,000 trees the index counts 580 MB and the snapshot is 340 to 360 MB; the process peaked at 1,034 MiB holding both.

### A filter for each tree

`cargo run --release -p logmerge-server --example measure_tree_filters`: blocked Bloom filters, all in the memory of one process, which
is their best case. Lookups are of absent keys, on the same loaded host. [merge-trade-offs.md](merge-trade-offs.md) compares them on a cluster.

| Trees | Lookup, at 4 bytes a file | False positives | Lookup, at 16 bytes a file | False positives |
|---|---|---|---|---|
| 30 | 0.4 µs | 0.025 | 0.4 µs | 0 |
| 300 | 6.3 µs | 0.27 | 4.9 µs | 0 |
| 3,000 | 89 µs | 2.7 | 82 µs | 0 |
| 10,000 | 355 µs | 9.1 | 410 µs | 0.003 |

At 3,000 trees a lookup costs 20 times the index's, and filters are smaller only if each lookup may read almost three trees in vain.

## Changes after the first measurement

Each was compared in one pair of simultaneous runs.

- In a shared directory each name falls into a different chunk, and repacking the chunk dominated. Copying the bytes around the new
  row took a commit at 300 trees from 809 to 386 µs. The gain is smaller at 3,000 trees, where an insertion now costs the same as a
  lookup, about 4 µs. So the work of a commit is independent of the backlog, but its time is not: it grows fivefold, probably by
  cache misses. Not tried: wider map nodes, huge pages, prefetching the chunks of a commit together.
- The guess that a sweep step costs the same in every table was wrong. A step over directory times also removes a map entry for each
  row, and held the lock for 16 ms (p99, 3,000 trees). With 16 chunks a step in that table, instead of 256, it is 0.8 ms.

## The sweep fell behind at 2 billion items

The first try of `bench populate --items 2G`, on 40 client machines, was throttled from 4.3 to about 1.3 million items/s. The sweep
took one step per Raft round trip and fell behind: the index held 2.8 GiB with no backlog, and RSS was 5.5 GiB.

Since 5839cf9 a large commit also sweeps, in proportion to the rows that it adds. In the next run the index was 117 and 183 MiB in two
samples, and nothing was throttled. The test is `large_commits_keep_the_index_bounded_without_sweep_commands`.

## Remaining costs

- A retirement is O(trees), at 3 to 6 µs a tree under the lock, in [up to eight steps](merge-rounds.md#time-on-the-apply-path).
- The view of a key lists every tree that wrote it, so a file that all clients append to has a view of O(trees).
- The view of a directory with more than 4,096 unmerged names scans 4,096 rows and then lists all its trees.

## Tails and runs

On 600 machines the apply thread was 60 to 98% busy at 40,000 files/s, and 120,000 need up to 18,000 commits a second. The measurements above had missed why:
their commits create 200 adjacent files, while one of `churn` creates seven and deletes seven scattered ones. That is 46 rows in about 30 chunks, each found and
copied, and 10 map entries for directory times. `measure_apply` has that shape. The last commit with chunks is 0917f96.

| Option | |
|---|---|
| Indexer threads by key range, as planned | Not built. It spreads 1.6 cores of work over a shard server that has two, and views, planning and snapshots would each wait for a position |
| Each server indexes only its shards' ranges | Not built. A moved shard must first rebuild its rows, and the planner needs all of them |
| **Partitions of up to 16,384 rows, each an unsorted tail and a few sorted runs** | Chosen. A commit appends to about ten tails. The index stays in the state, so nothing waits for it |

`cargo run --release -p logmerge-state --example measure_apply`, thread CPU time on a loaded host, one run each. The first two rows had no cross-unit inlining.

| Design | Commit, decoding included | Its share of ledger reads | Record | View of a name and an inode | Index |
|---|---|---|---|---|---|
| Chunks | 89.8 µs | 9.5 µs | 584 B | 5.6 µs | 91 MB |
| Tails and runs, times as rows, delta-coded summaries | 22.0 | 4.0 | 241 | 14.1 | 75 |
| Also: binary searches of all runs in turns; ledger reads keep no clone of the index; default inlining | 16.2 | 2.8 | 241 | 8.5 | 75 |

- Directory times were most of a record: each had its key, and the same time three times.
- Each store's ledger read held a clone of the whole state, which made the commits meanwhile copy every node that they changed.
- A view costs half as much again, since it scans a tail and searches about five runs. That work is divided among the shards; applying is not.
- In `measure_log_index` at 3,000 trees, a commit fell from 40 to 19 µs in private directories and from 543 to 104 µs in a shared one. The index grew from 14.5 to 16.3, and from 9.8 to 13.4, bytes a file.
- A snapshot of this state has 75 MB and takes 0.17 s of CPU time, every 15 s. The voters' thresholds now differ by 3% each, so that they seldom write one together.

### Compaction outside the lock

On separate machines at 113,600 files/s (804d7c2), applying took 27 to 48% of a core, or 1.5 to 2.4 ms for each Raft entry. Every commit waited for that, and a view waited 0.3 ms on average on a shard server and up to 0.9 on a follower.
Publishing a clone for readers after each entry would have made every entry copy the tails that it touches. Instead a command now only appends. The apply thread merges, splits and sweeps after it has sent the
entry's outcomes, under the read lock, and takes the write lock only to exchange partitions. It does so at the same point on every replica, so their states stay equal byte for byte.
