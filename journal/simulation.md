# Deterministic simulation

## Pausing and killing a node

The first test cluster ran all nodes on one paused tokio runtime. That cannot pause a node: a partition leaves its timers running.
And a node could be stopped only when the test's own task ran, usually after all others had gone idle.

| Option | Result |
|---|---|
| Wrap every `tokio::spawn` in a gate | Not tried: it changes node code, and misses library tasks |
| turmoil | Not tried: it has no pause |
| One `LocalEventLoop` per process, driven by a seeded scheduler | Chosen. A pause is "not ticked", a kill is a drop, and a fault can follow any task poll |

What went wrong on the way:

- An event loop with a paused clock advances it by itself, and hides its next timer. A parked `spawn_blocking` task inhibits both.
- Each runtime has its own `Instant` origin, taken from the real clock. The network now keeps durations from one shared source.
- A stream's timer was created on the connecting side's runtime, and the accepting side spun on it.
- `UnhandledPanic::ShutdownRuntime` aborts the process (`RefCell already borrowed`) when a destructor wakes a task. A panic hook replaces it.

## Cost of a seed

Release build at `opt-level=2`, on a shared and overloaded 32-core host.

| Change | CPU-seconds |
|---|---|
| 8 leases of load | 2.3 |
| Mostly 1 or 2 leases, with faults twice as dense | 1.0 |
| No public key arithmetic in TLS, which was 35% of the profile | 0.66 |

zstd was expected to matter and did not. The rest of the profile is flat.

## Bugs found

| Bug | Found by | Fix |
|---|---|---|
| A read gave `EIO` while the only reachable store had missed the write | Reading, then `read_waits_while_only_a_store_that_missed_the_write_is_up` | "Not found" needs an answer from every replica |
| Each failed commit attempt left its blocks in open segments. Retries of a 1 MiB commit filled the one writable store (53 MB), and only an applied record could free them | `repeated_commit_attempts_do_not_fill_the_only_writable_store` | `SealSegments` after each failure; at most 64 open batches |
| Admission used only the ledger, so stores refused admitted writes: after a mass delete (12), under an `fsck` snapshot (17), with eight unevenly filled stores (109) | Three scenarios that assert `store_refused_writes == 0` | Admission also counts the fullest store's report |
| Credit livelock: the leader granted credit to one waiting client and revoked it for the next in the same pass, so it came back unused. Deletes on a full file system never ran | The 95% scenario; one random seed in 2,500 (2,199 requests, inferred to be the same) | A grant is not revoked for `lease / 50` |
| Lock livelock: an operation that repeated its request released another of its locks unasked, which the grant then omitted. It alternated between two names for 30,000 requests | `concurrent_operations_match_the_model`, once it ran under the seeded scheduler (1 of 12 seeds; 0 of 269 after the fix) | No voluntary release of a lock that a repeated request lists |
| `fsck` panicked in a task when it lost its snapshot during a read: a heap's `PeekMut` was held across an `await` | Two random seeds in 5,000 | Pop before the read |
| `merge wait` hung on a block that was lost everywhere | Known | Stores report `lost_blocks` |

Admission stops at 89%, so the 95% scenario shrinks the stores under a backlog. Its first version had 3,000 trees in one cut, whose main
tree copy did not fit in the remaining space, and the round failed forever. For a while the scenario made five cuts instead, which
hid the defect. [merge-rounds.md](merge-rounds.md#a-cut-larger-than-the-free-space) has the fix; both workloads are tests now.

The random seeds found no violation of a promise.

## Planted bugs

All were in one build behind an environment variable, never committed. Seeds ran from 0, and pass without the variable.

| Bug | First failing seed | Check |
|---|---|---|
| No `fdatasync` of store blocks | 1 | Model workload: result differs |
| No `fdatasync` of the Raft log | 2 | Events: servers diverged |
| A log tree drops a delete marker together with the item that it replaces | 1 | History: `ESTALE` from a name that came back |
| An intermediate tree drops delete markers | 69 | `fsck`: an extent refers to a freed block |
| A log tree is freed before the round's last splice | 0 | Lock workload: `EIO` without a fence; in an earlier run, events: early free |
| The result of an abandoned attempt is accepted | 35 | Model workload: `EIO`; in earlier runs, events: abandoned attempt spliced |
| The cache is used past the lease | 58 | History: not linearizable |
| A majority that includes an empty disk forms a generation | 224 | A client reads a freed block |

The first workload caught none of the last three, nor the intermediate tree bug, in a minute each. Counting log lines showed why: 42 seeds
had one expired attempt, one client that rejoined and no intermediate tree. A client that is cut off blocks at its first cache miss, and
so never reads stale data. These were added: threads that only poll one object, more faults longer than a lease on clients and workers,
merge pauses with many cuts, and staggered outages. The runner prints such counts, so that a loss of coverage shows.

## Seed 2672: `healthy` before a store had caught up

Seeds 0 to 9,999 at 4bbb544 gave one failure. A store was silent for 3 s and missed three blocks, which stayed on its two peers. On its return the
cluster was `healthy` at once, and `fsck` found the missing replicas. "Caught up" compared only epochs, and a pause raises none. An operator who waits
for `healthy` before stopping the next store would have been misled, so the product was changed and not the test: a store that returns must also
reconcile up to the ledger version of its return. With that, at 5aca2c2, all 10,000 seeds pass.

## Seed 7929: a restored lock that the client no longer held

A client released an exclusive lock early, retaining it shared, and then released the shared lock too. Its stream ended before the commit. The leader
restored the exclusive lock from the report, and the client repeated only the early release, so the leader counted it as a shared holder. A grant omits
the locks that the leader knows to be held, so the client repeated its request for as long as no writer revoked the range. After repeating its early
releases, a client now also releases the parts of those locks that it no longer holds.

The first three versions of `restored_lock_that_was_released_later_is_granted_again` passed without the fix. The defect needs a second release that
contains no dirty key, and a request after the last revocation is answered: a range with an unanswered revocation is always granted again.

## Seed 5507: a disk error counted as corruption

At 3d4ab72 the disks of all three replicas of one block failed at once. A store answered `Corrupt` for a disk error as for a checksum mismatch, and a
client does not retry a block that is corrupt everywhere, so the read returned `EIO`. The same answer made the stores report the block as lost, which
fails `merge wait`. A store now answers `Unreadable`, and readers and peers treat that like a store that is down. The cost: a reader of a block
whose sectors are permanently unreadable on every replica waits until those disks are replaced.

## Coverage by counters

The runner now sums every counter of every process. A profile showed no cheap speed-up: the largest entry was the allocator, at 5%.

| Gap | Evidence | Change |
|---|---|---|
| Streams seldom broke during a commit, which seed 7929 needed | 17 streams and 31 early releases a seed | `RepeatedResets`, and saturated clients in one seed of eight. With both forced, 85 streams and 117 early releases a seed |
| No view listed a directory by its trees, so names were never loaded by prefix | The client's model test made 2,430 prefix requests and no such load; the limit was a constant 4,096 names | The setting `view_names`, which is 2 in half of the seeds. The model test's default seeds make 85 such loads |

## Seed 17794: a fixed timeout for an unbounded backlog

The saturated clients, 30 leases of load and paused merging left 1,200 trees to one worker with a 1 KiB window. It had spliced 31 of 36 tasks, at a steady
rate, when the 30 leases for the final merge ended. The check was wrong, not the merge. While over 400 trees remain, a random seed now requires a splice or
a retirement every 30 leases. The limits for the rest of the backlog and for the whole seed are unchanged.

That was the only failure in 9,300 seeds on successive commits from bb8595c to 0ef1a7e, and in 1,950 more with forced fault kinds and request rates. Two further
batches of 300 are not counted, because the machine ran out of thread ids during them. At 0ef1a7e a seed costs 0.98 CPU-seconds on the overloaded host, and 6% of
its commits are pipelined.

## Seed 7585: credit revoked before its use

One of seeds 0 to 9,999 failed at f891091. Two clients were overwriting one file on a file system with space for one write at a time. Each released the file's lock
while it waited for credit. Getting the lock back took longer than the fiftieth of a lease after which the leader revokes a grant, so each returned its credit
unused, indefinitely. The first guess had been the lock partitions.

A longer delay would only move the threshold. An operation now keeps the credit that it has waited for. It does not keep item credit while it waits for data
credit, because the leader refuses a request at once only if no credit is outstanding.

Seeds 0 to 9,999 then passed at 2afa08e.

## Seeds after the shard feed, the lock policy and cluster versions

These ran on the product code of 91cab90, from seed 1000.

| Suite | Seeds | Failures |
|---|---|---|
| General | 500 | Seed 1387: an `fsync` gives an `EIO` that the checker cannot explain. Its client was evicted, and lost one change of uid 1001, which no thread of the history has. So the error is probably right, and the checker lacks that change. Not fixed |
| `fences` | 100 | None |
| `upgrades` | 60 | Seeds 1002, 1030 and 1046: an operation is stuck on a client of version 4, which the servers refuse after the finalization. That is the [known hang](audit-locks.md) of a fenced old mount. Not fixed |
