# Directory moves across mounts

Linux 7.3, three mounts on a 32-core host with a load average of 140 to 450, so rates are rough. The current design is in [Users by inode](#users-by-inode). The sections before it
describe the leader's move locks, whose last commit is 5523b82. Their findings about the kernel still hold.

## The problem

`__d_unalias` only tries the rename mutex and the old parent's lock, and the kernel repeats a call once. A rename looks up both names under that mutex, so
`RENAME_EXCHANGE` of directories that other nodes exchange too is a far better reproduction of G11 than random moves (2 of 68,991 calls): with nine processes,
102 of 433 rounds failed with `ESTALE`. Each of the five tests in `posix/directory_moves.rs` failed on the old code.

| Option | Outcome |
|---|---|
| A second node id for the retry | Rejected by reading: a `chdir` or `open` would keep it. Only one of two dentries of a name is hashed, so `getcwd` fails in the other, and each has its own `flock` state |
| `ENOENT` for a directory that arrived during the call | Rejected: after an exchange the name has always existed |
| One exclusive lock for each rename of a shared directory | Rejected: all would wait for a dead node that one of them has to notify |
| Delay the revocations of directory locks during a retry | Rejected: two retries can need each other's locks |
| **Move locks at the leader**, which conflict only between clients that have used the directory's inode group | Closes G11, the `EBUSY` of `rmdir`, and the cycle of two renames |

A retry is safe only if no dentry is misplaced when it starts. So a mount now moves every cached directory that is announced, which also covers `O_PATH` descriptors and
threads' working directories, and needs no scan of `/proc`. Announcements no longer share a round, so waiting out a silent client's lease delays no unrelated rename.
Owners have their own notifications, because a `chown` of the old parent holds a lock that a move needs.

## What failed on the way

| Symptom | Cause | Change |
|---|---|---|
| Stalls of over a second, and 11 `ESTALE` in 737 rounds | The mount let the caller's lookup try the move, and could not tell whether it had failed. A caller that had succeeded waited for the lock while it blocked a move | A first attempt gets `ESTALE` from the mount. The longest call fell from 9.0 to 1.3 s |
| The same | Tried: probing the parent's kernel lock with `inval_entry`. It does not say which thread holds it | Removed |
| `ESTALE` under the lock, with a lease of 3 s. Wrong guess: its timeout | Inferred from logs: a revalidation during a local rename's announcement looked like a remote move | Lookups of the two names leave the table of dentries alone until the reply |
| Found by reading | A LOOKUP that was read before a move and answered after its notification moves the dentry back | `lookup_barrier`, and the update waits until such a reply is applied |
| Found by reading | Threads that pass the rename mutex to each other starve a move | After a rename, a thread's next walk waits for a blocked move, for a hundredth of the lease at most |

With the default lease, 1,000 rounds of the exchange then had no error in the two kernel modes. With a lease of 3 s at a load of 450, 6 of 1,307 failed, in two runs
that logged a slow retry or a thread without CPU time. The lock's timeout was then a quarter of the lease, and is now a whole one.

The exchange test then failed in 1 of 24 runs at a load of 380. An update had given up after eight lookups that found another inode. Inferred: they used the TTL of a
dentry whose local rename was applied and unanswered. The lookups now back off for longer than a TTL.
It still failed in 1 of 60, with a dentry misplaced under the lock. The cause was not established; a reply that a preempted thread applies late would explain it. An update now
waits for more such replies, and a retry first rechecks the last eight moved directories. With both, 70 runs at a load of 370 had no `ESTALE`, but 1 of the next 109 did.

## The causes of the rare `ESTALE`

Found by tracing every lookup. A continuous exchange had no error in 6,300 rounds, because nearly every rename in it is a retry. A barrier before each round or two,
on six overloaded cores, gave errors in 3 of 8 runs (2,228 rounds). Stopping a random mount for 0.6 s at a time gave them in 6 of 16 runs (1,904 rounds).

| Cause | Change |
|---|---|
| Another node reverts a rename that is applied and unanswered. The update revalidates the old dentry, which needs no kernel lock, and finds it correct. The kernel then moves it away, so `getcwd` was wrong too | An update first takes the parent's lock, by looking up an invalid name |
| The mount forgot a directory's parent when another took its name, and so did not restart the call itself. Such a retry gives up its lock when a move is blocked for 0.5 s. A local rename could be the blocker, and two threads then failed together | The parent is kept, time under a local rename does not count, and giving up is logged |
| A lookup waited for the result of a move, whose thread waited in the kernel for that lookup. Each cycle took 1.25 s, which was also the retry's timeout for updates | Moves do not wait for each other, and no lookup waits for a discarded reply. That timeout is half a lease. The mount restarts every first attempt that meets a move |
| The forced GETATTR expired while its thread was delayed for over 1.25 s | It lasts a lease after a restart |

With only the first two changes, 2 of 32 runs still failed. With all, 48 runs, of which 32 had stops, had no error in 15,027 rounds, and no retry ran without its lock.

## Review by a second reader

| Subject | Finding |
|---|---|
| Fatal signal | The lock is released on drop. But a killed caller's applied rename left its own mount at the old path, since a client is not notified of its own change. Fixed |
| Dead clients | Each one with a queued retry was granted the lock in turn, for a lease. Clients without a lease are now skipped |
| Failover, fence | No leak found: requests end with their stream and are repeated on the next |
| Table sizes | Bounded by the requests per client and by 1,024 inodes per batch. A larger batch makes a mount recheck only its open and working directories |
| Leader's work | Each answer to a notification scanned all unsent batches and all lock requests. Both scans are gone. It still visits each unanswered announcement, and each lock request visits all others |
| A client that renews and never answers | It delays renames without a limit, because a limit would give wrong paths. The leader now logs its id |
| Simulation | It reached only the waiting `Move` lock, which never conflicts without retries. `scenarios/directory_moves.rs` adds refusals, retries, a failover and a cut-off holder. The random seeds still have none |

The changed tests are as strict as before:

- `rename_of_a_directory_waits_only…` still asserts exact round trips. Two counts rose by the lock's one, which is a real cost, and the private case is still 0.
- `silent_client_delays…` still compares all messages. It expects the exact inode instead of `All`, and adds that an unrelated announcement is answered.
- `burst_of_renames…` has the same workload and assertions.

## Cost

- The rename of a shared directory takes one more round trip: 3 with recipients and 2 without. A private one still takes none.
- Clients that have used each other's groups rename shared directories one at a time, at the rates below.
  Nine processes that each rename their own shared directory made 208 renames a second before (release build) and 56 after (test build, other load).
  Finer recipient sets than inode groups would remove most conflicts.
- A mount that has the directory cached lists the new parent if the name has changed. The notification could carry the name.

A retry needs only its own client's notification, so the leader exempts the next retrying client from pacing. Starting each round at once would instead
cost 600 notifications for each rename. Simulated renames a second, with round trips of 2 ms, no CPU cost, and every client using every group:

| Clients | All paced | Next client exempt |
|---|---|---|
| 100 | 61 | 182 |
| 600 | 10 | 91 |

To repeat it: `LOGMERGE_MOUNT_COUNT=600 cargo test -p logmerge-simulation --test scenarios serial_renames -- --nocapture`.

## What remains

- The kernel's one retry can be spent on a removal. Taking the lock after every `ESTALE` would make each reader of an atomically replaced file queue at the leader.
  A rename that cannot be restarted, or has lost its lock, lets its mount answer notifications early, as all did before.
- `getcwd` fails with `ENOENT` between a failed revalidation, which unhashes the dentry, and its move. Avoiding that needs a notification before the rename, and was not built.
- The lock ends after a lease, or with its stream. Until then, a holder that dies, or waits for a dead node's key, delays other retries and the renames that conflict with them.

## A mount past its lease (G22)

`getcwd` in `fs/d_path.c` runs under `rcu_read_lock`. It tests `d_unlinked` and copies names. It calls no file system method and takes no lock that can be held during a
request, so nothing in user space can make it wait. A cut-off mount cannot know the new path, and its only influence is to unhash the dentry, which gives `ENOENT`
and detaches mounts in every server outage. `..` also follows `d_parent`. This code is common to all file systems, so NFS and CephFS clients return the old path too.

`fuse_do_setattr` calls `setattr_prepare` before it sends a request, and skips that check only without `default_permissions`. `ceph_setattr` calls it first as well.
From memory, NFS leaves the check to the server. This one is not impossible: the caller holds the inode's lock, so the watchdog could make it wait, as it does for appends.
That needs a blocked thread for each open file and cached directory, and was not built.

## Users by inode

### The problem

`scripts/measure-independence` on 5523b82, at a load average of 30 to 100:

- A mount that had run `du` and was killed stopped all renames for 11.1 s. It had used the inode groups, and each waiting rename held its mount's rename mutex.
- 4 and 16 mounts published 21 and 25 directories a second, against 306 and 800 without the rename. Nearly every rename was refused, and retried under the one `Retry` lock.
- A rename into a million entries took 1.7 s, because the notified mount listed them to find the name.

### Who is a user

| Option | Outcome |
|---|---|
| A Bloom filter of inodes for each client | Rejected on paper: with 1,000 clients a rename meets a false positive unless the rate is near 1e-5, and nothing can be removed |
| Only directories found in `/proc` | Rejected: it misses descriptors in transit, bind mounts in other namespaces and, without privileges, other users' processes |
| **Each directory from its lookup to its FORGET**, reported when its lock is released | Exact, and free for a directory whose lock stays. Reports and withdrawals share the packets of releases and renewals |

The kernel forgets nothing by itself. `FUSE_NOTIFY_PRUNE` drops only dentries without references, and each cached child is one, so the mount remembers the last 64 children
that lookups found. A negative dentry is a reference too and has no node id. `inval_entry` would drop it, but it races with a create of that name, whose open file
would then show as deleted. On the directory itself, `inval_entry` breaks `getcwd` and detaches mounts. So `inval_entry` is not used.

Directories with negative dentries therefore accumulate, as all do before Linux 6.18. Reconfiguring the superblock without a change calls `shrink_dcache_sb` on every kernel. That also drops
the pages of all closed files, so it runs only above 8,192 reported directories. A `churn` mount at 120 files a second would reach that in about 11 minutes.

### Move locks without a cluster-wide lock

The cycle check needed every client's pending renames in one place, which lock shards do not have. Now each user accepts a move, in the order of hybrid times.

| Option | Outcome |
|---|---|
| Users refuse younger moves (wait-die) | Rejected on paper: with continuous renames, half of them would spend their one retry although nobody waits for them |
| **Users defer younger moves, and the renamer restarts only if it blocks a dentry move** or has waited 0.2 s | No refusal in the protocol. A rename that waits for a dead user also frees its mount's rename mutex |
| The `Retry` lock by inode at the server | Rejected: a call that failed in a LOOKUP has not yet told the mount which directories it will rename |
| **The retry lock is local**: the mount accepts no move meanwhile | No message. Retries of one mount take turns, since otherwise one queues in the kernel behind another that waits for a mount in the same state |

One case got weaker. Two mounts may both be in a retry caused by a third rename, and each may then rename a directory that the other's processes refer to. Neither can restart,
and one must return first. The younger mount then answers before its dentry has moved, so its `getcwd` is old until its own rename returns. Only a lock over all retries avoids that.

A retry at first accepted older moves as soon as it needed a move lock itself. Its rename then failed with `ESTALE` if the directory that it replaced was moved, in 1 of 3 runs of 200 rounds.
It now accepts them only after 25 ms, or after an eighth of a lease if it replaces a directory.

A move with a user takes four round trips instead of three, and one without takes one instead of two. In `churn --observers` the two of the move lock followed the two of the revocation, and a publication
took three times as long as a file's rename into a shared directory. A mount knows the directory beforehand, so it now requests both together, and the shard also asks the holders of the directory's lock.

### Results

`scripts/measure-independence` at 45b9394. The hosts were overloaded, so only the ratios mean anything.

| Scenario | 5523b82 | Now |
|---|---|---|
| `dead-observer`, longest call | 11.1 s | 0.023 s |
| `publication` on 4, 16 and 48 mounts, against the rate without the rename; three runs | 7% and 3%, one run | 71 to 73%, 71 to 83%, and 63 to 72% |
| The same on 4 and 16 mounts before the move lock overlapped the revocation; one run | | 47% and 49% |
| The same with `--legacy-kernel`; one run | | 2% and 5% |

Old kernels have two further costs. The revocation waited for the TTL of the directory's name. Such a mount now stops caching the names of directories younger than a second once that has
happened, which gave 7% and 10%. And without pruning, every user must move its dentry between its own renames. One publisher alone then takes twice the time of the remote `stat` for its rename. But in this scenario
each mount uses its neighbour's directory, so the renames form chains, and four mounts ran one at a time. Each restart also rechecks eight recently moved directories, which is the next cost to remove.

## A destination of a million entries

The rename takes 16.9, 16.9 and 14.1 ms at 10,000, 100,000 and a million entries, on a loaded host. Filling that directory took over six minutes, which first looked like a hang.
The cost of a create rises in one step, about five times, near 500,000 random names. At 5523b82 it rises about four times, near 330,000. The profile then shows leaf decoding, and a name that the item cache
lacks needs its own view if several log trees hold the directory. At a million names, a create cost the mount 480 µs of CPU, and 320 µs at 5523b82 (one run, builds with possibly different options). The merge kept up.
