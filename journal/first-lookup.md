# The round trips of a first lookup

[lock-transfer.md](lock-transfer.md) left the first lookup in `churn` at five round trips to the leader, a block write and a Raft append, all in
series: two for the task directory's name, two for the file's name and one for the commit record. Through a relay on separate machines each of those
round trips took about 10 ms. The floor for a dirty file is two round trips, the block write and the append.

Simulated figures are from `cargo test --release -p logmerge-fs --test costs -- --nocapture`. "Relayed" is the same with `CLIENT_COUNT=150`.

## Early release

The holder sends its release with the commit record, and the leader holds it until that record has applied.

| Mean / p99, ms | Before | After |
|---|---|---|
| `churn` | 16.6 / 20 | 14.6 / 17 |
| `churn`, relayed | 29.9 / 38 | 24.8 / 31 |
| `shared-directory` | 13.8 / 16 | 11.8 / 14 |

It had been rejected because a client whose stream breaks cannot know whether it still holds the lock. It need not know: the answer is a function of
the replicated state, so the report lists those locks apart and the leader decides.

- Keeping the lock on the client until the outcome was the first plan. Every refusal would then have to undo a release. Instead the leader waits
  for *any* later record of that client, since a refused transaction is retried with the same items.
- Letting later releases pass would let an offered range change before its copied contents are granted. They queue.

Eight bugs were planted in this and in the snapshots below. Three passed at first: transferring the extents of a refused record, using a range that was
granted again before the outcome, and taking a snapshot from an old view. Each now fails a test.

The client's model test found an older bug at its 19th seed. The leader handled a grant and the same client's next report in one batch, and sent the grant
on the new stream, after the report had erased it. Two clients then held one exclusive lock. The new protocol was suspected first.

## The path walk

Each row includes those above it. The relays had become faster in between.

| Change | Direct, mean / p99 | Relayed, mean / p99 / max | Requests per file, relayed |
|---|---|---|---|
| Early release | 14.6 / 17 | 21.0 / 25 / 29 | 0.58 |
| The revocation of a directory's name starts the commit of its files | 14.3 / 18 | 20.3 / 25 / 31 | 0.58 |
| The leader tells the writer of later walkers, which revoke nothing | 13.5 / 18 | 18.8 / 26 / 31 | 0.58 |
| A new directory's name brings its 2 newest files | 12.2 / 19 | 16.2 / 24 / 47 | 0.55 |
| The leader keeps those files for other readers | 12.1 / 18 | 16.1 / 23 / 28 | 0.55 |

- The mean is now near the floor, which is 12 ms direct. **The p99 hardly moved**: some lookups still need both moves and a whole commit.
- The first change was expected to give most of the gain. But the directory's name is often dirty itself, and then the commit precedes the second move anyway.
- 1, 2, 3 and 5 files gave relayed means of 16.8, 16.2, 16.1 and 16.1 ms. The offer has a cost: the relayed p99 of a rename into a shared directory rose from 9 to 16 ms,
  presumably because its temporary file was offered meanwhile.
- Offering the files took `pipeline` from 14 to 45 requests per task, because the compute node no longer asked for a second name, which is what moves a directory whole.
  Its first absent name does that now.
- A directory's name also brings an only subdirectory. The first walk into `node-N/work` fell from 2.06 to 1.21 requests.

## One host

24 mounts at 4,000 files/s, with early releases only, three runs with timers in the code. The first lookup had a median of 5.1 to 5.5 ms and a p99 of 8.2 to 8.5.

| Step | Median, ms | Of which `fdatasync` |
|---|---|---|
| Build the log tree's nodes | 0.4 | |
| Write them | 1.1 | 0.4 |
| Commit record | 1.6 | 0.36 |
| A lock request, twice | 0.56 | |
| The remainder, presumably the FUSE requests of the walk | 1.1 | |

The syncs are 15% of it, so the Raft log's files were left alone. Turning thread placement off changed nothing at this rate.

f3d0925 and 117a527 then ran alternately at 4,500 files/s, built at `opt-level = 2` without LTO. The latter has every change of this entry, and others.
Each run measured twice, on the new cluster and after three other workloads. The machine was not quiet: the wait is the time for which its 32 virtual
processors waited for the host's, in a run of 38 s.

| Commit | Wait, s | p50, ms | p99, ms | Peak `churn`, files/s |
|---|---|---|---|---|
| f3d0925 | 0.3 | 5.5, 5.0 | 8.8, 7.9 | 11,223 |
| | 25 | 6.5, 4.9 | 12.9, 7.7 | 10,869 |
| | 161 | 8.1, 8.2 | 15.2, 15.2 | 6,775 |
| 117a527 | 2.8 | 4.3, 4.8 | 8.0, 7.9 | 8,225 |
| | 38 | 5.4, 4.3 | 10.3, 7.0 | 8,394 |
| | 83 | 4.6, 4.8 | 9.6, 7.6 | 6,712 |

- The p99 of 17 to 19 ms in [single-host-comparison.md](single-host-comparison.md) did not reproduce. The old code's p99 follows the wait, so a busy host is the likely cause.
- **The lower peak is unexplained.** In a second series f3d0925 itself peaked at 7,400 to 8,800, and 135f2ae, which has early releases but none of the later changes, at 6,800 to 8,000.
  A script error left the newest commit out of that series. Four alternating runs with 12 mounts on a loaded host showed no consistent difference.

## Other messages

| Change | Gain |
|---|---|
| Credit and deleted names are returned once per lease renewal, not per commit | Messages to the leader per file: `shared-directory` 5.96 → 4.43, `fsync` 2.11 → 1.19, `churn` 1.76 → 1.68 |
| A request that waits for several holders keeps the offered locks of all, not only of the last | `pipeline` 17.1 → 14.1 requests per task; removal 28 → 22 ms |
| After 24 inode misses in another client's group, 1,024 inodes are requested at once | `rm -r` of 10,000 files: 1.95 → 0.01 requests and 8.0 → 0.3 ms per file |
| After 8 single names in a row to one client, the holder offers 64 more | As in `mdtest -N 1` in one directory: `stat` 1.04 → 0.12 requests, `unlink` 2.08 → 0.76. A create still costs 0.95 |

`pipeline` at 1,000 tasks/s costs 14.6 requests and 14.0 revocations per task on 600 simulated clients, against 13.1 and 13.9 on 20.

## Not built

| Candidate | Why not |
|---|---|
| Block write and Raft append at once | A record could be published before its blocks are durable (I1). A confirmation afterwards would need its own append |
| One block per small commit | At most the 0.4 ms above, for a new node format |
| Commit after every create in a directory that others read | `churn` would approach one commit per file |
