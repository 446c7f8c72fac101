# Where workflow mixes spend their calls

## Problem

Pipeline mixes that nobody had tuned to ran at 0.7 to 1.0 times the rate of MooseFS. A model that had not seen the lock policy wrote three more, after Nextflow, Snakemake and a demultiplexing job array.
The author of these changes added three for calls that those lack: nested directories with a recursive removal, the publication of a directory with `flock`, and a queue. All six are now tuned to, so their gains are upper bounds for unfamiliar traffic.

Each call was timed by its call site, and matched with the mounts' trace of lock requests and with the tracepoint `fuse:fuse_request_send`. Unless stated otherwise, counts are for one task on 8 mounts, in runs of 3 s
of release builds without LTO, on 10 cores of a host with a load near 50. Times there vary by a quarter between runs, and counts by a few percent, except for FUSE requests, which rise when a TTL ends during a slow task.

The guess had been commits. But a task of 60 to 100 calls forced only 0.6 of them. It took 6 to 10 lock requests and 180 to 360 FUSE requests, of which 32 to 41% were the GETATTR of a directory in a path walk.

## Changes

| Excess | Cause | Now | Gain |
|---|---|---|---|
| A request for each subdirectory that a walker used next | A guessed exclusive transfer of a directory took their names from all walkers | Recently used subdirectories stay shared, and up to eight come with their parent | With the next two: Snakemake 10.0 → 8.3 lock requests |
| Two requests for `stat` and then `utime` or `unlink` | Names of one shape are read in one stage and changed in another | The outcome of the last such miss in the same directory decides | 58 → 31 second requests before `utime`, in runs with 150 and 200 such files |
| A request for the time in `opendir` | Names moved without it | It moves if a listing is expected | Nextflow 6.1 → 5.3 lock requests; simulated `pipeline` 9.1 → 8.4 |
| A second listing of an empty busy directory | The offset after `..` counted as a seek | It continues the listing, [once](bugs/names-empty-stream-never-sees-new-entries.md) | 2 → 1 requests |
| A consumer locked its whole queue | One lookup renewed the prefetch of listed inodes for ever, and any listing predicted the use of all names | Both end when a listing is mostly skipped | Queue: 21.2 → 12.5 revocations, 12.8 → 10.8 requests |
| A commit and a path update for each remote rename or `chown` of a directory | The mount that had filled it could not prune it, since it knew only the children of lookups | It records created, linked and renamed ones too | Publication: 0.45 → 0 updates, 0.85 → 0.76 commits |
| A request for each file in `chown -R` | An upgrade's grant has no items, so it counted as a cold read, which spares the inodes that others have used. And only one directory could be large | Upgrades do not count, and 128 names of a listed tree count as large | Below |
| `rm -r` took 3 requests instead of 1, now and then | Below | | |

### Trees that two other mounts have read

1,000 files in 111 directories, in milliseconds and lock requests, two alternating runs. ext4 takes 10 to 13 ms for `chown -R`, and a mount 190 to 300 for a tree that no other has seen.

| | 1547cb90 | With the rules for trees | And the pruning of created children, one run |
|---|---|---|---|
| `chown -R` by the creator | 1,765 and 709; 1,622 and 633 | 1,027 and 137; 709 and 137 | 710 and 137 |
| By a fourth mount | 2,733 and 536; 2,884 and 536 | 1,864 and 247; 1,990 and 245 | 954 and 185 |
| `rm -r` by the creator | 1,260 and 308; 454 and 7 | 414 and 6; 414 and 6 | 428 and 6 |
| By a fourth mount | 1,815 and 511; 1,218 and 475 | 310 and 12; 324 and 13 | 426 and 6 |

What remains of `chown -R` is a request and an announcement for each directory.

### The third request of `rm -r`

[Witnessed releases](witnessed-releases.md) were not its cause. A shard's clock advanced only at its tick of 100 ms, and an optional revocation was stamped with it. So each tick found every pending one
older than its timeout of 50 ms, and granted the request without the offers. The longer hand-off only made the test meet a tick. Such a revocation now has the time of its message, and `rm -r` takes one request.

That moved the phases of a cost test across the end of a period, and showed another wrong guess: a client that had created many names in a directory expected to change every inode that it looked up there. Creations no longer count.

## Rates

1547cb90 against the same commit with only these changes, without the reverted one below. 24 mounts, release builds, one 32-core AMD EPYC machine, three alternating runs of 4 s without `fsync`, and no failed check.
Its CPUs waited 39, 82 and 15 s for the host in the old runs, and 114, 36 and 15 s in the new ones, so only the third pair is a fair one. MooseFS was not run there.

| Tasks a second; runs 1; 2; 3 | Before | After | Lock requests | Revocations |
|---|---|---|---|---|
| Nextflow | 375; 329; 382 | 317; 360; 395 | 7.3 → 6.3 | 4.9 → 4.0 |
| Snakemake | 344; 269; 327 | 257; 307; 327 | 12.0 → 9.2 | 12.2 → 11.6 |
| Demultiplexing | 477; 344; 418 | 340; 400; 429 | 11.1 → 10.7 | 11.1 → 11.2 |
| Nested directories | 549; 450; 530 | **407; 472; 473** | **5.3 → 5.8** | 7.0 → 7.4 |
| Publication | 444; 413; 457 | 464; 557; 552 | 10.0 → 6.7 | 12.3 → 8.0 |
| Queue | 229; 247; 240 | 311; 328; 325 | 14.1 → 11.4 | 46 → 24 |
| `bench pipeline`, files/s | 2,337; 2,921; 2,869 | 2,664; 3,189; 3,150 | | |

**The three mixes by the other author are no faster on one host.** They save at most three lock requests a task, beside 180 to 330 FUSE requests, which did not change. The saved round trips should count on a real network, which was not measured.

Nested directories are about a tenth slower, with 200 FUSE requests instead of 177. The cause was not found. A guess is that a walker which gets a subdirectory's name unasked no longer misses it, and so does not get its time with it.

## What failed

**Locking a directory's time sooner** (d2615353, reverted). A walker takes that lock, and so gets a TTL, only when the directory has been unchanged for 4 s. The change required only the time that its last 32 walks took, and doubled that number
after each attempt. FUSE requests fell from 286 to 236 for Nextflow, from 355 to 245 for Snakemake, and from 186 to 175 for demultiplexing. That was the largest gain here, but it lasts only while a directory is younger than 4 s, so it favors short runs on new trees.
A cached time is an answer in a [replay](replay.md#directory-times-are-answers), so [a fence then dropped changes](bugs/fences-walk-locks-time-of-active-directory.md) below directories that were still being changed.

**No writer query before a listing.** `opendir` reads the time, and a query can only save commits that the listing forces next. Simulated `stat` and listing of a directory with 19 writers:

| Each writer's pause between files, ms | 3 | 20 | 200 |
|---|---|---|---|
| With the query: ms; commits for 8 listings | 29; 152 | 44; 304 | 40; 72 |
| Without | 40; 285 | 28 to 40; 228 | 36; 69 |

Fast writers then commit twice, so it was not kept.

## What stands in the way

| Cost | Measurement | Why it stays |
|---|---|---|
| A GETATTR in each walk through a directory that other nodes are changing | 32 to 41% of all requests in trees younger than 4 s, and after that 2 or 3 for each path of the demultiplexing mix | Linux has one TTL for a directory's mode and its times. `inval_mask` can separate them, but no notification or directory operation sets the bits of both times and not that of the mode |
| Eight requests to open, `fstat`, read and close a small file, four of them GETATTR | A fifth to a quarter of all requests | A TTL needs a [grace period](../docs/internals/kernel-caches.md#repeated-reads) at the next release |
| A request for each new name in a directory with several writers | 5 of the 10 requests of a demultiplexing task | Nobody can know the name before its lookup |
| A listing of a directory that others are changing | 16 ms and two commits in the queue, against 1.4 ms in MooseFS | What a node has seen must be durable (P6), so each writer needs a record or a commit. MooseFS syncs no metadata |
| The witnesses' step in a hand-off with a commit | 16 simulated ms instead of 12 | Not regained; see below |
| The first `stat` of a file after a remote `chmod` or `chown` | `du` takes 2.0 s instead of 0.11 | Its [permission refresh](permission-refresh.md) was not changed |

Three ways to shorten the witnesses' step were examined on paper, and not built:

| Option | Why not |
|---|---|
| A follower tells the witnesses, and they tell the shard | Saves two of its four milliseconds, and no sync. It needs two new kinds of connection |
| The witnesses record an entry once the leader's disk has it | A new leader may replace that entry, which a witness would report as a loss |
| Skip them if an intent record has the commit's changes | Safe only if a seal can publish what the lost commit had. Most hand-offs with a commit have data blocks, which no record references, and the others would be written twice |
