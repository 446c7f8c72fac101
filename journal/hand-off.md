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

Milliseconds in the calls of one task. Each column includes those before it, except that the final build has no idle commits.

| | Before | Item cache | Footprints | Idle commits | Final | Lock requests |
|---|---|---|---|---|---|---|
| Step directories | 124 | 117 | 79 | 71 | 77 | 23 → 14 |
| Rule directories | 117 | 115 | 96 | 84 | 96 | 25 → 20 |
| Nested directories | 205 | 181 | 65 | 60 | 52 | 44 → 11 |
| Message queues | 43 | 43 | 33 | 34 | 31 | 7.7 → 5.9 |
| Scatter and gather | 218 | 200 | 132 | 116 | 105 | 45 → 21 |
| Monitored directories | 76 | 76 | 57 | 47 | 57 | 15 → 10 |

Long-lived `churn` went from 0.61 to 0.53 requests a file and its first lookup from 13.6 / 20 to 12.8 / 16 ms (mean / p99). `pipeline` went from 13.1 to 9.1 requests a task.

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

**Idle commits** started after a pause of 1 ms, on a client whose new files were mostly taken by others. They gained about a tenth here, for 25 to 70% more commits. On one real host they gained
nothing (below), so they were deleted. Their last commit is a6c3b06; they were never compared on a real network.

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

The final build takes 38, 244 and 156 in the last row. A copy is now 4 to 6 round trips for each directory. Readahead follows the directory and not the inode numbers, so a consumer of one file in each directory reads nothing extra.

## One real host

24 mounts and 24 callers on a quiet 32-core machine, three alternating runs of 3 or 4 s. A Python script made the calls of five of the workflows, without their pauses. e950569 also has other changes to
the mount and the client.

| Tasks a second | 5523b82 | e950569 | The same without idle commits |
|---|---|---|---|
| Step directories | 332 to 346 | 383 to 390 | 383 to 398 |
| Rule directories | 489 to 514 | 451 to 466 | 456 to 466 |
| Nested directories | 296 to 310 | 389 to 413 | 400 to 410 |
| Message queues | 1,337 to 1,347 | 1,904 to 1,934 | 1,931 to 1,967 |
| Scatter and gather | 286 to 291 | 339 to 345 | 355 to 361 |
| Open, append, close | 231 to 241 | 3,299 to 3,599 | |
| `bench pipeline --threads 8` | 408 to 595 | **337 to 369** | 371 to 402 |
| First lookup p50 in `churn --rate 4000`, ms | 3.9 to 4.0 | 4.3 to 4.8 | |

The gains are far below the simulated ones, and two rows got worse. A round trip is cheap here, and the commits remain. The host was half idle, and 30% of its busy samples were in the two kernel functions that end
a wake-up or a thread switch. **The commit itself was not shortened.**

The loss in `pipeline` was a feedback loop that no cost test had, since it needs many tasks at once on each node. A miss on one file of a task took the 64 inodes around it, which belonged to other tasks. Those were
then no longer with their names, and missed in turn: 6 inode requests and 300 released ranges a task. Listing one task directory had also counted as listing its siblings. A busy client now takes only the adjacent
inodes of the same small directory. The mounts' CPU time for a task went from 47 to 29 ms, against 32 at 5523b82 (one run each, on a loaded host). The table was not measured again.

## Not built

| Candidate | Why not |
|---|---|
| A small commit's items in its record | It would save a round trip and a sync of the six. But a `churn` commit holds about seven files, 8 KB. At 18,000 a second that is 144 MB/s to every server, against 4 MB/s of records. Views, merging and `fsck` would also need a second source of items |
| One block for a small commit | Its blocks already share one request and one sync |
| Releasing finished files unasked | It saves a first reader one round trip, and costs the writer one at each later change. In `churn` that is nine files in ten |
| Less batching delay | The client and the stores wait only for a batch in flight already |
