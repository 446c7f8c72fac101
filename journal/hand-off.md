# A shorter hand-off

The lead over MooseFS was 5x on `churn` and 0.9x to 1.8x on workloads that nobody had tuned to. The lock policy had only been measured on the former. So three
groups of cost tests came first: each system call in each lock state, three traversals of a tree of 1,000 small files, and six sharing patterns of workflow engines. The policy was then
tuned to those, so they are no longer unfamiliar.

Figures are from `cargo test -p logmerge-fs --test costs -- --nocapture`: 20 simulated clients, 2 ms for a round trip or a sync, and free CPU. The last commit of the old policy is 5523b82.

## System calls

Serial round trips and syncs, before → after, when the lock is free / committed / uncommitted. The floor is 1 (and 1 for the items) / 2 / 6. "After" is a caller's
fourth such call; its first costs what it did before.

| Call | Free | Committed | Uncommitted |
|---|---|---|---|
| `stat`, open and read, `readlink` | 4 | 2 | 6 |
| `readdir` | 3 | 2 | 6 |
| `ls -l` | 6 → 5 | 6 → 2 | 10 → 6 |
| An absent name | 1 | 2 | 2 |
| `unlink`, `rmdir` | 6 → 4 | 4 → 2 | 8 → 6 |
| `rename` | 6 → 4 | 6 → 2 | 10 → 6 |
| `link` | 5 → 4 | 6 → 2 | 10 → 6 |
| `chmod` | 5 → 4 | 4 → 2 | 8 → 6 |
| Create, `mkdir` | 2 → 1 | 4 → 2 | 4 → 2 |
| `rm -r` of three entries | 12 → 8 | 13 → 4 | 17 → 8 |

A free file stays at 4: the name's lock and item, then the inode's. The inode is unknown until the entry has been read. Locking the inodes that follow a directory unasked would save
two, but their writers would then wait for a client that never used them.

## Workflows

Milliseconds in the calls of one task. Each column includes those before it.

| | Before | Item cache | Footprints | Idle commits | Final | Lock requests |
|---|---|---|---|---|---|---|
| Step directories | 124 | 117 | 79 | 71 | 69 | 23 → 14 |
| Rule directories | 117 | 115 | 96 | 84 | 85 | 25 → 20 |
| Nested directories | 205 | 181 | 65 | 60 | 47 | 44 → 11 |
| Message queues | 43 | 43 | 33 | 34 | 30 | 7.7 → 6.0 |
| Scatter and gather | 218 | 200 | 132 | 116 | 97 | 45 → 19 |
| Monitored directories | 76 | 76 | 57 | 47 | 47 | 15 → 11 |

Long-lived `churn` went from 0.61 to 0.53 requests a file and its first lookup from 13.6 / 20 to 12.7 / 16 ms (mean / p99). `pipeline` went from 13.1 to 9.4 requests a task.

**Item cache.** An offer had been kept under the exact range of its revocation, with a special case for each shape of offer, and a request that revoked several holders got the items of
the last only. Now a partition caches any released item while nobody can write it. Tags and the offer's lifetime rules went, and a release that is split over shards needs nothing more.
With two shards, pushing the other shard's part to the requester keeps `shared-directory` at 2.01 requests a file.

**Footprints.** The holder had guessed what the requester needs next, from six kinds of history, and saw the outcome only when it had guessed too little. The requester sees every outcome. It counts them
by the lowercase words of the missed name, since `.exitcode` and `S17.bam` are used differently on one node.

| Rejected | Why |
|---|---|
| Always move a written file exclusively | A dead reader would block other readers |
| Read the caller's system call from `/proc` | Exact for `unlink`, but it says nothing about the next call |
| Make the predicted range required | The call would wait for a commit, or a dead client, that it does not need. Hence optional revocations |

**Idle commits** gain about a tenth and cost 25 to 70% more commits. They are off in `churn`, where others take a tenth of the files, and in `private`.

Wrong guesses:

- A prefix that a client misses often is not its own. In the rule directories all nodes use `mapped.`, and passing it around took a task to 152 ms. Its siblings now move only if all holders hold it whole.
- Granting a second reader the following 1,024 ranges merged them with its own names, which it then returned with the loan. The next phase needed twice the messages.
- Giving every walker a small directory's subdirectories raised `churn` to 0.45 revocations a file, until that guess was limited to loans.
- The simulated mount has no kernel. On real ones, `rm -r` starts with a `stat` of the directory, and a cached name keeps a range from being offered. Both needed a rule.

## What each rule gains

One rule was turned off at a time, at b5fda5f. The table has the largest changes; "messages" are those to the leader.

| Without | Effect |
|---|---|
| Learned footprints | Tasks 20 to 68% slower; `shared-directory` 4.3 → 6.3 messages |
| Optional revocations | Nested 47 → 60 ms, queues 33 → 37, rule 85 → 92 |
| Subdirectories with their parent | First walk 0.37 → 1.42 messages; first lookup 12.7 → 14.2 ms |
| A commit for a walker; telling the writer of later walkers | First lookup 12.7 → 14.5; 13.4 |
| The two newest entries | First lookup 11.9 → 13.3 in short `churn`, and nothing elsewhere |
| Loans; only their reclaim | `churn` 1.47 → 2.12 messages; 1.53 |
| Creators keep their names | First walk 0.37 → 1.36 messages, `churn` 1.47 → 1.59 |
| Giving up a directory in which others create | `shared-directory` 4.3 → 5.2 messages. But scatter was faster, 119 → 101 ms, until that release carried its items |
| A reader gives up all names to a writer | `pipeline` 27.6 → 30.5 messages |
| Prefixes | Phased creates 0.02 → 0.96 messages |
| 64 names for consecutive revocations | Interleaved `stat` 0.12 → 1.96 messages |
| Regions after 24 misses in a group | Interleaved `unlink` 0.77 → 1.54 messages |
| Extending a lock after a listing; keeping a borrowed directory with own files | Nothing. Deleted |
| An idle writer's regions | Nothing, but no cost test has many readers of a mounted writer's old files ([lock-transfer.md](lock-transfer.md)). Kept |

So the policy is more general, but not smaller.

## Trees

Milliseconds for 1,000 files of 100 bytes to 13 KB in 25 directories: `find`, then `cp -r` and `rm -r` on other clients.

| The creator | Before | With footprints | With readahead across files |
|---|---|---|---|
| Has just written it | 438, 2,884, 1,514 | 50, 1,972, 938 | 50, 288, 210 |
| Is idle | 96, 1,126, 266 | 28, 1,072, 138 | 28, 224, 134 |
| Has unmounted | 70, 1,122, 186 | 72, 1,124, 190 | 72, 288, 184 |

A copy is now 4 to 6 round trips for each directory. Readahead follows the directory and not the inode numbers, so a consumer of one file in each directory reads nothing extra.

## Not built

| Candidate | Why not |
|---|---|
| A small commit's items in its record | It would save a round trip and a sync of the six. But a `churn` commit holds about seven files, 8 KB. At 18,000 a second that is 144 MB/s to every server, against 4 MB/s of records. Views, merging and `fsck` would also need a second source of items |
| One block for a small commit | Its blocks already share one request and one sync |
| Releasing finished files unasked | It saves a first reader one round trip, and costs the writer one at each later change. In `churn` that is nine files in ten |
| Less batching delay | The client and the stores wait only for a batch in flight already |
