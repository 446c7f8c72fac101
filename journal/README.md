# Journal

Each entry records a design decision or a series of runs: the problem, the options, the measurements and the mistakes. An entry describes the code of its time, and
the [manual](../README.md#documentation) describes today's. "Record" marks runs and reviews of an earlier build.

[bugs/](bugs/README.md) has one entry for each bug.

## Locks and clients

| Entry | Decision | Outcome | In use |
|---|---|---|---|
| [00-prior-art](00-prior-art.md) | Keep ScoutFS's log trees; replace its filters and its barrier | A log index, and cuts in which no client takes part | Yes |
| [lock-protocol](lock-protocol.md) | Request all locks at once, and pin none while waiting | No deadlock with range locks | Yes, within a shard. Recovery is no longer global |
| [lock-transfer](lock-transfer.md) | A release carries items and related locks | 6.0 to 2.9 leader packets per `churn` file, simulated | Reworked by hand-off |
| [first-lookup](first-lookup.md) | Send the release with the commit record | One round trip less | Yes |
| [pipelined-commits](pipelined-commits.md) | Two commit records in flight | First lookup p99 from 18 to 12 ms, simulated | Yes |
| [drain-limit](drain-limit.md) | Transactions bounded by the time to write them | A remote `stat` beside a stream at 1 Gbit/s from 1.7 to 0.15 s | Yes |
| [lock-messages](lock-messages.md) | A directory's attributes move with its name | A tenth fewer messages; a quarter was expected | Yes |
| [name-prefixes](name-prefixes.md) | Lock names with a common prefix as one range | 0.96 to 0.02 messages per create | Yes |
| [hand-off](hand-off.md) | An item cache at the shard, and learned footprints | Simulated workflows 1.2 to 3.9x faster; far less on one real host | Yes. Idle commits were deleted |
| [lock-policy](lock-policy.md) | Time slices; reads of a busy directory keep no lock | Many appends for each hand-off; a silent lister stops no writer; the traces gained little | Yes |
| [forwarded-appends](forwarded-appends.md) | One client commits the others' appends, with receipts | Over 20,000 appends/s on 600 simulated clients | No: it [lost data](bugs/locks-delegate-reads-stale-log.md) |
| [listing-snapshots](listing-snapshots.md) | Lock once for each stream, then read committed views | A listing no longer stops the writers | Yes |
| [leader-capacity](leader-capacity.md) | Own threads for Raft, applying and locks | No more elections under load; little more capacity | Partly. Locks left that thread |
| [lock-partitions](lock-partitions.md) | A mutex for each partition of the lock table | Perhaps twice the capacity; three times was not shown | Yes, within each shard |
| [lock-shards](lock-shards.md) | Lock tables on many servers, rebuilt from clients' reports | More capacity, for some latency. Frequent moves caused a collapse, and are now rare | Yes |
| [synchronous-commits](synchronous-commits.md) | Commit each change before its reply | No completed call is lost, at several commits for each file | Only for removals by users of `fcntl` locks |
| [client-deadlines](client-deadlines.md) | One deadline for every request to a client | A client that reaches no store is fenced within two leases | Yes |
| [replay](replay.md) | A fenced client repeats its uncommitted operations, and compares every answer | No loss unless another node changed an input; clean in 18 of 22 fences under `pipeline` | Yes |
| [cancelled-names](cancelled-names.md) | A name that one transaction creates and removes counts as changed until its commit | A replay no longer brings back a name whose removal another node has seen | Yes |
| [unseen-replays](unseen-replays.md) | A replay is also clean if nobody was granted a key that it writes; it compares the answers after a store | An ancestor's time refuses nobody; no `pipeline` change was dropped in 20 fences | Yes |
| [fenced-lock-history](fenced-lock-history.md) | Replicate the lock grants since a fence; give a sweep a permit; refuse the uid of a failed writeback | Three losses are gone | Yes |
| [dead-clients](dead-clients.md) | The watchdog reports a killed mount | Its files wait 0.05 s instead of 10 s. The loss of the leader with a client is unsolved | Yes |
| [refusal-by-uid](refusal-by-uid.md) | A uid that lost something in a fence changes nothing; file locks are reclaimed | The guards by process, session and minute are gone | Yes |
| [client-operations](client-operations.md) | An operation is a closure that restarts after a miss | Atomicity and cancellation need no further code | Yes, without its single mutex |
| [client-components](client-components.md) | Components below one state, and lock prediction behind a trait | Equal simulations; 31 to 17 fields, and no promise depends on a prediction | Yes |
| [parallel-operations](parallel-operations.md) | Shared state and 256 item shards | 16 threads reach 2.3 to 3.2x of one; the target was 4x | Yes |
| [partial-chunks](partial-chunks.md) | Extent lists and section checksums | A 4 KiB read or overwrite moves about 12 KB, not a chunk | Yes |
| [cold-reads](cold-reads.md) | Locks on whole groups, and a cache of encoded nodes | `scan` overtook MooseFS | Yes |
| [truncation-and-orphans](truncation-and-orphans.md) | Set the size at once, and delete chunks in batches | Huge truncations are atomic and bounded | Yes |
| [hybrid-clock](hybrid-clock.md) | Limit a client's clock by the leader's | One wrong clock no longer freezes file times | Yes |
| [intent-log-model](intent-log-model.md) | Model-check the seal of an intent log before building it | Safe, with three rules that the design lacked | Yes |
| [intent-log](intent-log.md) | A record copies part of the open transaction, whose commit supersedes it | `fsync` from 33 to 9 ms with emulated delays; an eighth of the Raft records | Yes |
| [intent-log-hand-off](intent-log-hand-off.md) | Release recorded changes to readers, and mark their ranges until the commit | A first lookup takes no Raft record; the path walk remains | Yes |
| [intent-log-seal](intent-log-seal.md) | Seal, publish and fence in one replicated command | A fence needs one running store of the log, or any two | Yes |
| [replay-rules](replay-rules.md) | What a program learns or signals is logged, or commits first | No replay inside another node's critical section; an unlock writes mapped pages back | Yes |
| [fenced-holdings](fenced-holdings.md) | Replicate what a fenced client keeps | Its removed open files last 180 s, and no sweep pauses | Yes |
| [mass-outages](mass-outages.md) | Defer the fences of clients that went silent together | No fence in an outage; a dead rack blocks for 60 s | Yes |
| [writeback-locks](writeback-locks.md) | A node that alone uses a file's locks defers the writeback of an unlock | SQLite's reads in WAL mode are fast again; a lock of several nodes is not | Yes |
| [workflow-mixes](workflow-mixes.md) | Count the requests of workflow mixes, and remove the largest excess | Up to two fifths fewer revocations; a request for each directory in `chown -R` | Yes. Earlier locks of directory times were reverted |
| [sibling-directories](sibling-directories.md) | A walker gets popular siblings, and none in another client's directory | Under half the revocations with short lifetimes | Yes |
| [passing-releases](passing-releases.md) | A release of other keys passes an early one | Simulated workflows up to 4% faster | Yes |
| [hot-directories](hot-directories.md) | Leave the creates in one directory | Each mount waits for its kernel's directory semaphore; path hints gave 2.5x, and were rejected | Record |

## Mounts

| Entry | Decision | Outcome | In use |
|---|---|---|---|
| [fuse-adapter](fuse-adapter.md) | Start without TTLs, and keep FLUSH for POSIX locks | 51 requests per file | Partly. Caching came later |
| [kernel-metadata-cache](kernel-metadata-cache.md) | Short TTLs under locks; no cached listings or absent names | 51 to about 12 requests per file | No: it [gave old answers](bugs/names-changing-mount-answers-from-cache.md) |
| [fuse-thread-placement](fuse-thread-placement.md) | Serve a busy caller on its own core | Its requests wake no other core | Yes |
| [fuse-threads](fuse-threads.md) | One thread reads requests, and idle ones park | With parallel operations, 3x for 16 callers; no gain shown on 24 mounts | Yes |
| [posix-across-mounts](posix-across-mounts.md) | No timeout for writeback; modifiable pages need the exclusive lock | A late writeback no longer overwrites a remote write | Yes |
| [kernel-file-size](kernel-file-size.md) | Announce every new size to every reader | Exact sizes, but a reader slowed a writer up to 30x | No. Its facts about Linux hold |
| [padding-readers](padding-readers.md) | Evict the last page instead of scanning the host for its readers | An append beside 10,000 threads takes 15 ms instead of 260 | Yes. Some cases still scan |
| [kernel-file-cache](kernel-file-cache.md) | An unbounded size without the lock, and the page cache for readers | Writers wait for no idle reader | Yes |
| [file-ttls](file-ttls.md) | An attribute TTL for a file that is read in a loop; a contents time for closed files | A cached read takes 1.2x the time of ext4, and a hard link keeps the pages | Yes |
| [lease-expiry](lease-expiry.md) | The watchdog gets the last quarter of the lease | A stopped or cut-off mount serves no old page | Yes |
| [kernel-link-count](kernel-link-count.md) | Discard the replies that overlap a removal | No false `ENOENT` from `link` | Yes |
| [permission-refresh](permission-refresh.md) | Reach an inode through a temporary alias | Remote permission changes apply at once | Yes |
| [posix-acls](posix-acls.md) | The kernel enforces ACLs | Owners pay nothing; others 6 replies per `cat` instead of 4 | Yes |
| [directory-moves](directory-moves.md) | Move locks that only a directory's users accept | Unrelated renames run in parallel; old kernels stay slow | Yes. The leader's move locks are gone |
| [unmount](unmount.md) | Mount as `fuseblk` on an empty loop device | `umount` and `syncfs` wait for the commit | Yes, without the hook |
| [one-kind-of-mount](one-kind-of-mount.md) | Require root and a loop device, and refuse overlay upper layers | A bind mount no longer slows a node | Yes |
| [adapter-port](adapter-port.md) | Put the kernel behind traits, and system calls in a crate of their own | The adapter runs without a mount; 900 more lines | Yes |
| [name-cache-model](name-cache-model.md) | Model-check TTLs for directories before building them | Safe, after three corrections of the design | Yes |
| [name-cache](name-cache.md) | TTLs for directories that end with their locks | 12 requests per file instead of 55 | Yes |
| [request-cpu-time](request-cpu-time.md) | Fewer system calls for each request; pin a follower only while that pays | 6 to 12% of the FUSE threads' time; the rest is wake-ups and cache misses | Yes |
| [runtime-threads](runtime-threads.md) | Write small messages inline; an optional profile-guided build | 4 to 8% in shard servers and stores; 9 to 16% of a mount with that build | Yes |

## Trees and merging

| Entry | Decision | Outcome | In use |
|---|---|---|---|
| [leaf-encoding](leaf-encoding.md) | Predicted columns, bit-packing and zstd | About 12 bytes per empty file | Yes |
| [leaf-deltas](leaf-deltas.md) | Record deletes in the leaf's parent | About 1 KB written per scattered delete, from 2.7 KB | Yes |
| [log-index](log-index.md) | Sorted tables for all trees, later as tails and runs | Lookups do not grow with the backlog; applying a commit fell from 90 to 22 µs | Yes |
| [merge-rounds](merge-rounds.md) | Replicate only attempts and spliced ranges | One recovery path; a failover redoes unspliced work | Yes |
| [merge-window](merge-window.md) | A fixed window, and intermediate trees | A worker's memory does not depend on its inputs | Yes |
| [merge-trade-offs](merge-trade-offs.md) | Compare the defaults with their alternatives on a cluster | No default changed | Yes |
| [store-traffic](store-traffic.md) | Pace rounds, and rewrite leaves later on busy stores | A fifth fewer merge writes and a lower p99, for more unmerged bytes | Yes |
| [small-data](small-data.md) | Merge deletes without reading values, and rewrite leaves later | 15 instead of 18 KB for each file in steady state | Yes |
| [fsck](fsck.md) | A snapshot in the leader's memory, and hash sums | An online check in bounded memory | Yes |

## Servers, stores and operation

| Entry | Decision | Outcome | In use |
|---|---|---|---|
| [usage](usage.md) | Usage deltas in the commit record; a project id in the inode's flags; marks for a busy tree | Exact usage for about 26 bytes a commit; no rename inside a tree fails while it becomes a project | Yes |
| [replay-and-projects](replay-and-projects.md) | A replay derives project ids again, and compares them only for a walk | A new or removed project drops no change of a fenced node, except a directory's move across its boundary | Yes |
| [quota-credit](quota-credit.md) | Replicate each client's quota credit, and revoke it before a refusal | Racing clients fill a limit exactly; 0.013 grants for each `churn` file | Yes |
| [scans](scans.md) | Walk a held view in inode order for `du` and `find`; skip shared subtrees for `snapshot diff` | 219 to 1,226 times as fast as GNU `find` through a mount of 0a3338e | Yes |
| [snapshots](snapshots.md) | A snapshot is a cut that no round crosses; dead lists of bitmaps; a reserve for its tree | A full file system keeps merging; a schedule adds no round | Yes |
| [snapshot-mount](snapshot-mount.md) | A second, read-only FUSE file system without a session | The cluster never waits for it; `cp -a` of small files takes under half the time of a normal mount | Yes |
| [raft-log](raft-log.md) | Own log files instead of redb | One sync per append, about 3x faster | Yes |
| [server-restart-rule](server-restart-rule.md) | A Raft id never survives a restart | An old disk cannot vote; a lost quorum needs all of three servers, or four of five | Yes |
| [identity-after-recovery](identity-after-recovery.md) | Ids continue from the clock, and stores are identified | No reused block ids, and no store counted twice | Yes |
| [confirmed-rollback](confirmed-rollback.md) | Stores remember the log's position | A rollback needs a confirmation | Yes |
| [failed-sync](failed-sync.md) | Recover and scrub with `O_DIRECT` | Unwritten pages no longer count as durable | Yes |
| [leader-step-down](leader-step-down.md) | Step down only if another voter reaches more stores | Stopped stores cause no election | Yes |
| [tunnels](tunnels.md) | Any server forwards a client's connections to any other | A partly partitioned client continues after 2 s, without a fence or a failover | Yes |
| [credential-rotation](credential-rotation.md) | Keep the old credentials in memory until every connected node has switched | A late mount keeps its locks; a leak needs `--force` | Yes |
| [shard-servers](shard-servers.md) | Servers without a vote, fed through a two-level tree | Lock capacity grows without more voters | Yes, without the tree |
| [shard-feed](shard-feed.md) | A shard server gets only its own rows, voters index on another thread, and cached items follow a move | With 16 shard servers, 410 to 140 B of the leader's output and 55 to 3.5 µs of apply time for each file | Yes |
| [store-layout](store-layout.md) | A log of zones with compaction | One sequential write and one sync per commit | Yes |
| [store-repair](store-repair.md) | Switch writers at once, and keep the old store readable | Stores are added, drained and replaced online | Yes |
| [two-dead-stores](two-dead-stores.md) | Writers skip unwritable groups; half of the stores can stand in for the witnesses, and replace them | From 23 s, or 10 min, below half of the rate to 0 to 1 s | Yes |
| [replica-placement](replica-placement.md) | Place by host and failure domain; bytes only correct; groups split | No two replicas on one host; 97% of the raw third for 576 stores; the thresholds are untuned | Yes |
| [store-saturation](store-saturation.md) | The side with the evidence decides a timeout | Saturated stores make progress | Yes. Its two open cases are fixed |
| [lost-blocks](lost-blocks.md) | Contain damage, and discard lost nodes on request | One bad sector or block no longer stops the cluster for good | Yes |
| [transport](transport.md) | One buffer and writer task per connection; roles in certificates | Messages batch by themselves | Yes |
| [task-pools](task-pools.md) | Connections run on one thread until it falls behind | 16 to 22% less CPU time in servers and stores | Yes |
| [differing-settings](differing-settings.md) | Store each client's lease at its registration | Settings change in a rolling restart | Yes |
| [format-version-2](format-version-2.md) | Commands only grow; a rotation replaces the authority | Version 1 opens whole; leaked credentials have a remedy | Yes |
| [rolling-upgrades](rolling-upgrades.md) | Encode each value at the cluster's version, and raise that between two terms | Nodes of two versions work together; an addition is one attribute | Yes |
| [fenced-clients-and-finalization](fenced-clients-and-finalization.md) | Replicate a record of each client process | A fenced mount blocks the finalization until it returns or is evicted | Yes |
| [replayable-state](replayable-state.md) | Limits arrive in commands; an old log is replayed once, by its last build's rules | No upgrade changes an outcome; a digest detects a difference | Yes |
| [local-cluster](local-cluster.md) | A loopback address per cluster, and locked pid files | `cluster up` restarts exactly what died | Yes |
| [mount-options](mount-options.md) | Accept or refuse each standard option as NFS would | `noexec`, `remount` and automounts work; plocate skips the mounts | Yes |
| [systemd](systemd.md) | Each mount runs in its own scope | A shutdown waits for the last commit | Yes |
| [load-reporting](load-reporting.md) | Mounts count their requests and report at a rate that the leader sets; the leader remembers silent clients | Load by mount and uid for 0.25 to 0.55% of a mount's CPU time; a cut-off mount shows in `status` | Yes |
| [damaged-disks](damaged-disks.md) | Change no damaged directory until another copy is confirmed | A transient error of all disks loses nothing | Yes |
| [witnessed-releases](witnessed-releases.md) | Pass a lock on only when the witnesses have the commit | Nothing that another node has seen is rolled back; a hand-off with a commit from 12 to 16 ms, simulated | Yes |
| [restored-copies](restored-copies.md) | Pass on only addresses that a server's file or a store confirms | A copy sends the original nothing | Yes |

## Checks and reviews

| Entry | Decision | Outcome | In use |
|---|---|---|---|
| [simulation](simulation.md) | One event loop per process, under a seeded scheduler | Failures replay exactly | Yes |
| [fault-harness](fault-harness.md) | A history model that loses exactly what P6 allows | The promises are checked from outside | Yes |
| [replay-checks](replay-checks.md) | Infer replays and refusals from the requests, and search the orders of directed episodes | 10 of 11 planted bugs fail within 16 seeds | Yes |
| [hazards](hazards.md) | Name a test for each hazard | A table of those tests | Record |
| [intermittent-failures](intermittent-failures.md) | Trace each rare test failure to its cause | Several were defects of the product | Record |
| [test-runner](test-runner.md) | One scheduler that packs tests by their CPU time; ext4 as an oracle | A run is bound by CPU time, and by no single test | Yes |
| [audit](audit.md) | Nine audits by a model, with separate checkers | Defects and their fixes, before lock shards | Record |
| [audit-shards](audit-shards.md) | Repeat the independent audit on lock shards and the page cache | Found a hang, zeros in cached reads, a failing append and a late one | Current |
| [audit-fences](audit-fences.md) | Audit replays and refusals through real mounts | Found two ways to lose data, and five avoidable failures after a fence | Current |
| [audit-upgrade](audit-upgrade.md) | Audit the upgrade, digests, rotation and reads of changing files | Found no loss and no false mismatch; corrected the advice of `status` | Current |
| [audit-cache](audit-cache.md) | Audit the kernel's TTLs under races and faults | Found no old answer while a watchdog runs; each new shared directory stalled for 0.5 s | Current |
| [audit-cluster](audit-cluster.md) | Audit witness changes, group splits and the shard feed under faults | Found no loss; commits never resumed after the loss of most stores | Current |
| [audit-locks](audit-locks.md) | Audit rolling upgrades, the lock policy and dead clients through real mounts | Found no loss; an old mount that is fenced across a finalization hangs | Current |
| [audit-site](audit-site.md) | Try quotas, mount health, fstab and finalization from the manual | Found exact usage; a false outage with one store down, and a loss when a project is created beside a paused mount | Current |
| [audit-snapshots](audit-snapshots.md) | Check snapshots with an independent oracle under faults, and in `fsck` by tree differences | Found no wrong snapshot; a discard damaged a pending one silently | Current |
| [audit-intent-log](audit-intent-log.md) | Audit intent records, seals and unpublished releases through real mounts | Found no loss; after a power failure, two missing stores can stop all service | Current |
| [audit-final](audit-final.md) | Audit snapshots, scans and replays across projects, from the manual and under faults | Found no loss and no wrong snapshot; `du` and `find` took a relative path from the root | Current |
| [conformance](conformance.md) | Run xfstests, the manual of 0a3338e and a fresh clone | 166 pass, and 10 fail on differences from a local file system or on the host; no wrong data | Current |
| [review-of-changed-tests](review-of-changed-tests.md) | A model checks the tests and promises that 0.4.0 changed | The replay had blinded 16 tests, and the intent log three; five known issues were missing | Current |
| [review-of-changed-tests-0.5](review-of-changed-tests-0.5.md) | A model checks the tests that 0.5.0 changed | Which are weaker, and why | Current |
| [review-of-changed-tests-for-speed](review-of-changed-tests-for-speed.md) | The same for the work on speed | None is looser; one covers less | Current |
| [full-store-simulation](full-store-simulation.md) | Random calls, snapshots and pauses on a full file system | No store fills; three planted bugs are found | Yes |
| [design-review](design-review.md) | Reviews by a model for repeated logic, dead code and untrue docs | What was changed, and what was left | Record |
| [manual](manual.md) | Split the manual by reader | The details that it dropped, as of 0.2.0 | Yes |

## Measurements

| Entry | Decision | Outcome | In use |
|---|---|---|---|
| [cost-of-fixes-0.5](cost-of-fixes-0.5.md) | The fixes of 0.5.0 against 978bb0fa, on one host | 0.96 to 0.99 of the rate | Record |
| [benchmark-definitions](benchmark-definitions.md) | Count creates, and flag a missing steady state | A verdict on the backlog needs 120 s | Yes |
| [benchmark-hosts](benchmark-hosts.md) | Repeat an unanswered request through host 0 | A run survives lost hosts | Yes |
| [baseline-v0.1.0](baseline-v0.1.0.md) | Fix a baseline | 655 `churn` files/s on 24 mounts and 8 cores | Record |
| [comparison-with-v0.1.0](comparison-with-v0.1.0.md) | Alternate runs with that version | `churn` 3.4x and `private` about 4x faster | Record |
| [single-host-comparison](single-host-comparison.md) | Run beside MooseFS and CephFS | Ahead in throughput, behind in the first lookup | Record |
| [mdtest](mdtest.md) | Run mdtest beside them | Lost only in shared removal, which name prefixes fixed | Record |
| [merge-series-and-client-sweep](merge-series-and-client-sweep.md) | Repeat the merge series on a quiet machine | Raw figures for the merge performance page | Record |
| [separate-machines](separate-machines.md) | First runs on separate machines, with power loss | No violation; 38,864 files/s on 600 mounts | Record |
| [six-hundred-machines](six-hundred-machines.md) | Long runs on 600 mounts | 40,500 files/s, with the leader near its limit | Record |
| [one-host-0.2.0](one-host-0.2.0.md) | Measure 0.2.0 on a single host | One mount is 3 times as fast; the lead over MooseFS misses its targets | Record |
| [thousand-mounts](thousand-mounts.md) | Run 0.2.0 on separate machines, with up to 1,000 mounts | 121,521 files/s sustained; observers stall at that rate | Record |
| [time-at-full-size](time-at-full-size.md) | Show where the time goes on up to 1,000 mounts over 2 billion items | One table for each large change | Record |
| [time-at-full-size-0.5](time-at-full-size-0.5.md) | The same for 0.5.0, and 24 mounts beside 978bb0fa and MooseFS | The targets for speed, as measured | Current |
| [rename-mutex](rename-mutex.md) | Read a new name during its lock request | Shared renames queue for a kernel mutex; half as many again each second; why records were few and the backlog 35 s old | Yes |
| [synchronized-clients](synchronized-clients.md) | Give each client's renewals and store probes a phase | The first lookup's p99 fell from 170 to 73 ms with 600 clients and 48 stores | Yes |
| [commit-time-at-the-leader](commit-time-at-the-leader.md) | Leave the witnesses' records unpipelined | 23 ms are Raft and the witnesses in series, and no limit of CPU time | Record |
| [four-thousand-clients](four-thousand-clients.md) | Run 4,000 clients and the worst day on one host | No fence; all reconnect within 1.4 s | Record |
| [growth-limits](growth-limits.md) | Compute the limits of rate and size | The stores' cores end the growth; 10 billion items fit | Record |
| [cost-of-fixes](cost-of-fixes.md) | Time the corrected build beside 0.2.0 | `churn` runs at about half the rate, and shared appends at a 40th | Earlier builds |
| [earlier-builds](earlier-builds.md) | Keep only current figures in the manual | Separate machines, mdtest and peers, as last measured | Earlier builds |
| [one-host-0.4.0](one-host-0.4.0.md) | Time 0.4.0 beside 0a3338e | No loss of rate is shown; the first lookup's p99 may be higher | Record |
| [one-host-with-directory-cache](one-host-with-directory-cache.md) | Time the directory cache beside 0a3338e and MooseFS | One mount meets three targets; the lead over MooseFS and most costs below the mount miss theirs | Record |
| [one-host-with-intent-log](one-host-with-intent-log.md) | Time the intent log and quotas beside 0a3338e and MooseFS | `fsync` is 2.4 times as fast; the lead over MooseFS misses its targets; quotas keep 81 to 97% of the rate | Current |
| [one-host-final-0.4.0](one-host-final-0.4.0.md) | Time the last builds beside c41a9ff, 0a3338e and MooseFS, also on new mixes | Up to 2.5 times the rate of 0a3338e, and 12 times in `append`; a slower first lookup; behind MooseFS in three workloads | Current |
| [targets](targets.md) | Give each target as measured | Most targets for failures and size are met, and most for throughput are missed | Record |
| [unfamiliar-workloads](unfamiliar-workloads.md) | Replay traces of real workflow engines | 1.1 to 2.4 times MooseFS, short of 3 | Current |
| [emulated-delays](emulated-delays.md) | Delay connections and syncs inside the process | One host shows the latency of several | Yes |
