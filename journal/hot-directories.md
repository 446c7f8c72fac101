# What limits the creates in one directory

On 600 mounts `shared-directory` reached 19,700 creates a second, at 46 ms each, while all machines were 60% idle ([time-at-full-size](time-at-full-size.md#short-runs)). The target is 40,000. **It is still missed.**

## Each mount waits for its own kernel

Six mounts with six threads each, `emulated_round_trip=3ms` and `emulated_sync_delay=2ms` reproduce it: 55 to 60 files a second on each mount, whatever the number of mounts. The call times do not match the lock requests in the clients' traces:

| Call | Median, ms | Its lock request, median and mean | Linux holds the directory's `i_rwsem` |
|---|---|---|---|
| `create` | 34 | 3.9; 4.0 | Exclusively, during the LOOKUP and the CREATE |
| `stat` of another node's file | 34 | 9.9; 17.4. Two round trips, and for four files in ten a commit | Shared, during the LOOKUP |
| `unlink` of that file | 28 | None | Exclusively |
| `open` and `read` | 2 | None | Not at all: the dentry exists |

So the threads of one mount take turns. The kernel admits all waiting readers together, about a third of the threads. A file then costs the mount 6 ms of exclusive holds, and its share of the slowest lookup of such a batch.
That predicts 17 ms with six threads. Four times the threads gave 1.3 to 1.7 times the rate, with creates of 90 to 110 ms. The [rename mutex](rename-mutex.md) is the same limit for renames.
The semaphore was inferred from these times, and confirmed by the last option below. No stacks were sampled.

The lock protocol has no excess here: a file has 2.2 requests and 1.1 revocations, against a least 2 and 1.

## Options

Files a second with those delays. The first three rows are from six mounts on ten cores of a loaded host, built without LTO.

| Option | Without | With | Verdict |
|---|---|---|---|
| [A release passes an early one](passing-releases.md) | 352; 343 | 357; 345 | Kept, for other workloads |
| **Path hints.** The GETATTR that precedes the kernel's lock reads the call's path from `/proc`, and requests the next name | 313 | 766; 791 | Rejected, see below |
| **Eager commits.** A client whose new names are mostly revoked within 250 ms commits at the `close` | 336 | 381; pipelined 395 | Rejected: 0.47 or 0.73 commits a file, against 0.25 |
| The same on 24 mounts: release builds, a quiet 32-core host, three alternating runs | 1,474; 1,469; 1,492 | 1,749; 1,735; 1,685. Pipelined 1,838; 1,857; 1,813 | |
| The same with one thread on each mount and no delays | 2,874; 2,755; 3,022 | 2,289; 3,044; 2,506. Pipelined 2,751; 2,932; 2,853 | |

Eager commits were expected to double the rate. They gain a fifth with delays, and nothing on one host, like the earlier [idle commits](hand-off.md#workflows). A fifth of the lookups still arrive during the commit, and a batch waits for its slowest.
On 600 mounts the leader would get an estimated 11,000 to 17,000 commits a second, which has never been measured.

Path hints move the wait out of the semaphore: a `create` took 8 ms, an `unlink` 3, and the ten cores were then the limit. They change no answer. But they are a guess about a caller, from `/proc` and with a timeout, and this project
admits none: earlier ones caused bugs. A read of the caller's memory can also fault on the mount itself. The prototype had the benchmark's directory names built in.

The code is in the commits "Try path hints for the lookups in a hot directory" and "Try eager commits of new files".

| Not built | Why not |
|---|---|
| Release a finished file unasked | Its name and inode are in different shards, so the reader still needs two round trips |
| Answer the LOOKUP after an intent record | The `unlink` would wait for the commit instead, under the exclusive hold |
| The same, and wait for that commit in the next GETATTR | An estimated quarter more, for a second hand-off of four files in ten |
| Hold ranges of absent names ahead | A random name is in a client's own range once in 600 creates. [Prefixes](name-prefixes.md) already cover the other case |
| Fail the LOOKUP with `ESTALE`, and wait in the retry's walk | It uses the call's only retry |
| Pass a writable lock on after an intent record | The next holder's commit would have to wait for the writer's (I2), also for a dead writer's |

## On one host

With one thread on each mount nothing queues for the semaphore. A file took 38 FUSE requests, of which 16 were GETATTRs of four unchanged ancestors that were too young for a TTL. From the fifth second on it took 22.
Of the 8 ms for a file, the first lookup has 4.3, the `create` 1.7, and the read and the `unlink` 1.8.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| A create holds the semaphore for one round trip | 6 ms of exclusive holds for each file: at most 160 files a second on a mount, or 100,000 on 600 |
| A lookup holds it for a commit | 25 to 39 ms for three lookups in ten, against 8 |
