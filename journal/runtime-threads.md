# The CPU time outside the FUSE threads

## Problem

At full size a `churn` file costs 463 µs in a mount's runtime threads, 122 in the shard servers and 84 in the stores. There, 8 to 10 mounts share four cores, with about 100 files/s each.
One host reproduces the mount's part: 28 mounts on four cores, with 12 stores and 8 shard servers on six others, took 938 µs in the FUSE threads and 398 in the runtime threads (1547cb90, release build).

**Three quarters of that are in user space, and no function there has over 4%.** Every wake-up seems to start with cold caches and branch predictors. That is an inference, since these virtual machines have no hardware counters.

| Runtime threads of a mount, in a build without LTO | Share |
|---|---|
| Applying grants and revocations; releasing idle locks | 19%; 4% |
| Requests that have waited for another node | 13% |
| Commits | 12% |
| Sending; receiving, decrypting and decoding | 9%; 10% |
| Sleeping and polling for events | 12% |

For each file they made 2.8 `epoll_wait` calls, 1.4 socket writes, 1.0 futex wake-ups and 4.2 context switches. The least is one wake-up for each message, about two.

## Method

The hosts' speed drifts by a factor of up to three within minutes. So the variants ran **at the same time, as separate clusters on the same cores**, with 7 to 10 mounts each and `churn --threads 4 --time-scale 0.04`. "Crowded" below means that, with
all mounts on four cores. Equal variants then differ by about 3% in the servers and stores, and by up to 13% in the mounts once their cores are saturated. All machines were 32-core EPYC virtual machines. "Shared" is one that also ran builds.

## Kept

**Small messages are written at the end of the poll that queued them**, in a pool's tasks and a client's background tasks, as a FUSE thread already did. A batch of over 64 KiB, and a fifth connection, are left to their writer tasks.
**A store answers from the thread that has synced.** [task-pools.md](task-pools.md) feared that this would starve the disk. So the thread first ends its job, and answers only if no write is queued. It leaves the connection's next request to the pool.
A receiver also no longer takes three locks to check for its cancellation. The three changes were measured only together.

| µs for each file, and context switches; shared host, no LTO; two pairs, crowded | Before | After |
|---|---|---|
| A store's connection and disk threads | 324 (4.2); 312 (4.0) | 298 (3.5); 286 (3.4) |
| A shard server's connection thread | 336; 328 | 320; 316 |
| A mount's runtime threads, as a share of its FUSE threads' time | 0.38; 0.37 | 0.39; 0.35 |

So a store's threads gain 8%, a shard server's 4%, and a mount nothing beyond the noise. In one further pair with idle cores, the stores took 310 µs instead of 353, and the runtime threads 769 instead of 852; the FUSE threads, which
did not change, also took 6% less there.

**Profile-guided optimization**, as the optional `scripts/build-release`. It is the only change that reached every thread. It needs root and `llvm-profdata`, so it is not the default build. The script took 338 s, beside another release build.
Its training has `churn`, but not `pipeline`. Three runs on a dedicated host:

| Against the plain release build | Mounts' CPU time, % | Shard servers | Stores |
|---|---|---|---|
| `churn`, crowded | -16, -15, -15 | -14, -16, -15 | -4, -8, -8 |
| `pipeline`, crowded | -14, -9, -11 | -17, -1, -13 | -2, -10, -2 |
| `churn`, 24 mounts on 32 cores, in turn | -35, -15, -27 | | -35, -13, -31 |
| `pipeline`, the same | -19, -19, -26 | | -20, -13, -23 |

The last two rows had 160 to 240 s of steal time in each run of 52 s, so they show only the sign. Sequential rates did not change beyond the noise. Both builds had the one-thread mount of the next section.

## Not kept

**One runtime thread for a mount.** `--runtime-threads 1` halved the runtime's context switches with 24 mounts on 32 cores. It gave 5,857, 5,507 and 5,189 files/s against 5,406, 5,161 and 3,755, but lost 20 to 40% of the sequential rates.
The commit "Run a mount's tasks on one thread, except bulk data" therefore let store connections and large commits overflow to a second runtime. The next commit reverts it:

| Dedicated host, release build | Two threads | One, with overflow |
|---|---|---|
| Crowded: the runtime threads, µs | 399; 445; 448 | 385; 432; 425 |
| Crowded: the whole mount, µs | 1,437; 1,626; 1,611 | 1,421; 1,619; 1,589 |
| `churn` on 24 mounts, files/s, with that steal time | 4,598; 6,509; 5,642 | 3,883; 4,358; 4,782 |
| Sequential read, MB/s, median of six | 1,100 | 890 |

| Other attempt | Outcome |
|---|---|
| `codegen-units = 1`; dedicated host | Crowded, six pairs: the mounts' time changed by -7 to -2%, and once by +6%. `private` on one mount gained 7 to 11%. The text shrank from 57 to 41 MB, but the build took 419 s instead of 194 |
| Huge pages for a mount's heap; for the text. One run each, shared host | +1%, for 45 MiB; +2% |
| The allocator returns no memory; one run | -2% |
| All threads of a mount on one core; one run | No gain |
| Blocking the second worker inside a task while the load is light | Not built. Tasks that have yielded on that worker would wait for it |
| Fewer pure TCP acknowledgements | Not built. `TCP_QUICKACK` is not permanent, so it would need a system call after each delayed acknowledgement |

Wrong guesses: that TLB misses were the cost; that the second worker's wake-ups were; and that one thread saved 14% of a whole mount, which one saturated run had shown and no later one did.

## What stands in the way

The transport and the scheduler are about a third of the runtime threads, and so a tenth of the mount. Removing a fifth of the runtime's context switches saved 1% of the mount. The rest is the work of each message, run cold, so a larger gain needs fewer messages and requests.
