# Bugs

Each entry says how a bug showed, its cause, the fix, the failed attempts, the test and the cost. The testers are models.
The [known issues](../../docs/using/known-issues.md) say which are open.

| Entry | Scenario |
|---|---|
| [Segment allocations, and commits that a fence confirmed, were not witnessed](allocations-and-fences-not-witnessed.md) |  |
| [The test of `fuse-abort` took an earlier error for the abort](checks-abort-test-took-an-early-error-for-the-abort.md) |  |
| [The history checker required more atomicity of a cached read than is promised](checks-cached-read-reported-as-corrupt.md) |  |
| [A child of one test kept another test's socket](checks-child-keeps-another-tests-socket.md) |  |
| [The checkers accepted false `ENOENT`, `ESTALE`, `ENODATA` and `ENOSPC`](checks-errors-accepted-without-cause.md) |  |
| [The old kernel's flusher committed a change that a test needed to lose](checks-guest-flusher-commits-early.md) |  |
| [Tests had been loosened, some after a failure](checks-loosened-tests.md) |  |
| [The old-kernel tests took over 17 minutes, and failed on a busy host](checks-old-kernel-guest-is-slow.md) |  |
| [The fuzzers never applied a Raft command](checks-raft-commands-never-applied.md) |  |
| [A retry lock that stayed held delayed each rename, and two tests had been weakened](checks-retry-lock-test-lost-its-partition.md) |  |
| [Hangs, growth and errors that were seen once](checks-unconfirmed-leads.md) |  |
| [An AIO `fsync` failed with `EACCES` on a mount in a container](clients-aio-fsync-refused-in-container.md) | `clients/aio-fsync-refused-in-container` |
| [Calls can hang after all processes of a mount were killed](clients-all-mount-processes-killed.md) | `clients/all-mount-processes-killed` |
| [After a fence, an unrelated name in an ancestor directory refuses a uid](clients-ancestor-stat-refuses-uid.md) | `clients/ancestor-stat-refuses-uid` |
| [An append ended the overwrite guard of a lost copy's input](clients-append-ends-overwrite-guard.md) | `clients/append-ends-overwrite-guard` |
| [A process truncated a log after its append and its copy were lost](clients-appended-input-is-truncated.md) | `clients/appended-input-is-truncated` |
| [On a mount without `fuseblk`, calls succeeded that nothing could commit](clients-calls-succeed-before-fence.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [With `--local-posix-locks`, `close` did not report a lost write](clients-close-hides-loss-with-local-locks.md) | `clients/close-hides-loss-with-local-locks` |
| [Closing a duplicate descriptor disabled the guard for a lost lock](clients-closed-duplicate-disables-lock-guard.md) | `clients/closed-duplicate-disables-lock-guard` |
| [Every change failed for a process that had closed its lock descriptor](clients-closed-lock-descriptor-blocks-process.md) | `clients/closed-lock-descriptor-blocks-process` |
| [After a fence, `cp a b && rm a` lost both files](clients-copy-then-remove-loses-both.md) | `clients/copy-then-remove-loses-both` |
| [A crash leaves a part of a `writev` committed](clients-crash-commits-partial-writev.md) | Removed: [ext4 does the same](../one-kind-of-mount.md#ext4-does-the-same) |
| [A descendant of a process that had lost a lock failed other processes' mappings](clients-descendant-fails-unrelated-mapping.md) | `clients/descendant-fails-unrelated-mapping` |
| [SQLite in WAL mode still lost acknowledged transactions after a refused writeback](clients-failed-connection-keeps-old-wal-index.md) | `clients/failed-connection-keeps-old-wal-index` |
| [A failed lock request ended the guard of a lock holder's child](clients-failed-lock-request-ends-descendant-guard.md) | `clients/failed-lock-request-ends-descendant-guard` |
| [`F_SETLEASE` excludes no other node](clients-file-lease-ignores-other-nodes.md) | `clients/file-lease-ignores-other-nodes` |
| [`flock` and `close` succeeded on a file whose creation was lost](clients-flock-succeeds-on-lost-file.md) | `clients/flock-succeeds-on-lost-file` |
| [After a fence, `git commit` exited 0 and corrupted its repository](clients-git-corrupt-after-fence.md) | `clients/git-corrupt-after-fence` |
| [After a fence, an idle process made new SQLite WAL connections lose transactions](clients-idle-connection-corrupts-sqlite-wal.md) | `clients/idle-connection-corrupts-sqlite-wal` |
| [An idle descriptor that has lost a lock fails other processes' stores through mappings](clients-idle-lost-lock-fails-other-mappings.md) | `clients/idle-lost-lock-fails-other-mappings` |
| [An idle descriptor that had lost a lock made other processes' mappings revert silently](clients-idle-lost-lock-reverts-other-mappings.md) | `clients/idle-lost-lock-reverts-other-mappings` |
| [The guard of a lost change's inputs outlasts the session that lost it](clients-input-guard-never-expires.md) | `clients/input-guard-never-expires` |
| [A thread that had lost an `io_uring` write could remove its input](clients-io-uring-unlink-after-lost-write.md) | `clients/io-uring-unlink-after-lost-write` |
| [Calls hung after a mount was killed together with its watchdog](clients-killed-mount-and-watchdog-hang.md) | `clients/killed-mount-and-watchdog-hang` |
| [A mount process that was killed while it started never finished exiting](clients-killed-starting-mount-never-exits.md) | `clients/killed-starting-mount-never-exits` |
| [An unmount waits for a stopped mount process although another namespace has the file system](clients-lazy-umount-of-stopped-mount-hangs.md) | `clients/lazy-umount-of-stopped-mount-hangs` |
| [A library program that read with `buffered` and wrote each result deadlocked](clients-library-buffered-reads-deadlock-write.md) | `clients/library-buffered-reads-deadlock-write` |
| [`link` published a file that had lost its writes, which corrupted a git repository](clients-link-publishes-truncated-git-object.md) | `clients/link-publishes-truncated-git-object` |
| [A direct read on the writer's node sees part of a `writev`](clients-local-read-sees-partial-writev.md) | `clients/local-read-sees-partial-writev` |
| [`F_GETLK` got a lock's holder fenced](clients-lock-query-fences-holder.md) | `clients/lock-query-fences-holder` |
| [A waiting lock upgrade succeeded after a fence had ended its read lock](clients-lock-upgrade-succeeds-after-fence.md) | `clients/lock-upgrade-succeeds-after-fence` |
| [An open directory that a fence had discarded gave `ESTALE` or `ENOENT`, not `EIO`](clients-lost-directory-reports-wrong-error.md) | `clients/lost-directory-reports-wrong-error` |
| [After a fence, the command of `flock` overwrites the new holder's data](clients-lost-flock-command-overwrites.md) | `clients/lost-flock-command-overwrites` |
| [After a fence, stores through a mapping overwrote the next lock holder's data](clients-lost-flock-mapped-store-overwrites.md) | `clients/lost-flock-mapped-store-overwrites` |
| [After a fence, an orphan wrote on under a lost `flock` lock](clients-lost-flock-other-holders-overwrite.md) | `clients/lost-flock-other-holders-overwrite` |
| [After a fence, a lock holder's child without the descriptor overwrote the next holder's data](clients-lost-lock-child-overwrites.md) | `clients/lost-lock-child-overwrites` |
| [A process that had lost its lock overwrote synced data through a mapping](clients-lost-lock-mapped-store-overwrites.md) | `clients/lost-lock-mapped-store-overwrites` |
| [After a fence, an orphan of a lock holder overwrites the next holder's data](clients-lost-lock-orphan-overwrites.md) | `clients/lost-lock-orphan-overwrites` |
| [A lost `fcntl` lock failed only one of its process's descriptors](clients-lost-lock-other-descriptor-writes.md) | `clients/lost-lock-other-descriptor-writes` |
| [A reader that had lost its shared lock read a later version](clients-lost-lock-reads-new-version.md) | `clients/lost-lock-reads-new-version` |
| [After a fence, an orphan in a lock holder's session overwrote the next holder's data](clients-lost-lock-session-orphan-overwrites.md) | `clients/lost-lock-session-orphan-overwrites` |
| [After a fence, a child with an inherited `F_OFD_SETLK` lock overwrote the next holder's data](clients-lost-ofd-lock-overwrites.md) | `clients/lost-ofd-lock-overwrites` |
| [After a fence, `mv` still removed empty directories, FIFOs and second links](clients-mv-removes-directories-and-links.md) | `clients/mv-removes-directories-and-links` |
| [One `mv` between two bind mounts deleted synced sources whose copies a fence had lost](clients-mv-removes-sources-of-lost-copies.md) | `clients/mv-removes-sources-of-lost-copies` |
| [One mapping slowed every direct read of its mount](clients-one-mapping-slows-all-direct-reads.md) | `clients/one-mapping-slows-all-direct-reads` |
| [A reader's `open` on the writer's node exposed a part of a `writev`](clients-open-exposes-partial-writev.md) | `clients/open-exposes-partial-writev` |
| [A lock that replaced another process's lost lock ended a descendant's guard](clients-other-lost-range-ends-descendant-guard.md) | `clients/other-lost-range-ends-descendant-guard` |
| [After a fence, another node removes the input of a lost copy](clients-other-node-removes-input.md) | `clients/other-node-removes-input`, `clients/other-node-removes-input-after-eviction` |
| [An unrelated call ended the removal guard if `cp` and `rm` were in different sessions](clients-other-session-expires-removal-guard.md) | `clients/other-session-expires-removal-guard` |
| [After a fence, another login session removed the input of a lost copy](clients-other-session-removes-input.md) | `clients/other-session-removes-input` |
| [A `syncfs` in an unrelated session ended the guard of a lost change's inputs](clients-other-session-syncfs-ends-input-guard.md) | `clients/other-session-syncfs-ends-input-guard` |
| [Before Linux 6.18, an outage hangs programs that read the mount's loop device](clients-outage-hangs-loop-device-tools.md) |  |
| [The overwrite guard refused files that another node had created after the fence](clients-overwrite-guard-refuses-newer-files.md) | `clients/overwrite-guard-refuses-newer-files` |
| [The periodic writeback killed the holder of a write lease](clients-periodic-writeback-breaks-file-lease.md) | `clients/periodic-writeback-breaks-file-lease` |
| [After a fence, a process overwrote the input of its own lost copy](clients-process-overwrites-own-input.md) | `clients/process-overwrites-own-input` |
| [A remount made a `--read-only` mount writable](clients-read-only-mount-remounts-writable.md) | `clients/read-only-mount-remounts-writable` |
| [After a fence, a copy that replaced a refused `link` published a truncated file](clients-refused-link-publishes-lost-output.md) | `clients/refused-link-publishes-lost-output` |
| [After a read-only remount, even a refused one, each change waits for its commit](clients-refused-remount-makes-changes-slow.md) | `clients/refused-remount-makes-changes-slow` |
| [An orphan of a job that has locked a file again gets `EIO`](clients-relocked-job-orphan-gets-eio.md) | `clients/relocked-job-orphan-gets-eio` |
| [A permission refresh unhashed a renamed working directory](clients-remote-chmod-unhashes-moved-directory.md) | `clients/remote-chmod-unhashes-moved-directory` |
| [The removal guard refused files that the mount had created after the fence](clients-removal-guard-refuses-newer-files.md) | `clients/removal-guard-refuses-newer-files` |
| [A removed file delays the last commit past a short shutdown timeout](clients-removed-file-delays-last-commit.md) | `clients/removed-file-delays-last-commit` |
| [A process that had handled a refused removal got a second error from its next rename](clients-repeated-removal-is-followed-by-second-error.md) | `clients/repeated-removal-is-followed-by-second-error` |
| [After a fence, a directory failed to open although its repeated rename had succeeded](clients-repeated-rename-fails-directory-open.md) | `clients/repeated-rename-fails-directory-open` |
| [A second fence made the first one's guard refuse newer files](clients-second-fence-guards-newer-files.md) | `clients/second-fence-guards-newer-files` |
| [A weaker or unrelated lock ended the guard of a lock holder's child](clients-shared-lock-ends-descendant-guard.md) | `clients/shared-lock-ends-descendant-guard` |
| [After a fence, `shutil.move` of an intact file hid the refused rename](clients-shutil-move-of-intact-file-ends-guard.md) | `clients/shutil-move-of-intact-file-ends-guard` |
| [After a fence, `shutil.move` copied a truncated output that another process had written](clients-shutil-move-publishes-lost-directory-of-child.md) | `clients/shutil-move-publishes-lost-directory-of-child` |
| [`shutil.move` of a directory published a truncated file after a fence](clients-shutil-move-publishes-lost-directory.md) | `clients/shutil-move-publishes-lost-directory` |
| [`shutil.move` published a truncated output after a fence](clients-shutil-move-publishes-lost-output.md) | `clients/shutil-move-publishes-lost-output` |
| [A slow commit let a read see a part of a `writev`](clients-slow-commit-exposes-partial-writev.md) | `clients/slow-commit-exposes-partial-writev` |
| [A paused mount corrupted a SQLite database that two nodes shared](clients-sqlite-corrupt-after-lost-lock.md) | `clients/sqlite-corrupt-after-lost-lock` |
| [A fence undid an acknowledged SQLite transaction](clients-sqlite-loses-transaction-in-fence.md) | `clients/sqlite-loses-transaction-in-fence` |
| [`sync -f` and `umount` succeeded without a commit](clients-syncfs-and-umount-commit-nothing.md) | `clients/syncfs-and-umount-commit-nothing` |
| [`syncfs(2)` and plain `sync` committed nothing on a `fuseblk` mount before Linux 6.18](clients-syncfs-commits-nothing-on-old-kernels.md) |  |
| [`syncfs(2)` and `umount2(2)` succeeded without a commit on some mounts](clients-system-calls-commit-nothing.md) | `clients/system-calls-commit-nothing` |
| [`touch` ended the overwrite guard of a lost copy's input](clients-touch-ends-overwrite-guard.md) | `clients/touch-ends-overwrite-guard` |
| [`umount(2)` gives `EBUSY` in the first milliseconds of a mount](clients-umount-busy-after-start.md) | `clients/umount-busy-after-start` |
| [`logmerge umount` failed if the mounted subdirectory had been deleted](clients-umount-fails-for-removed-subdirectory.md) | `clients/umount-fails-for-removed-subdirectory` |
| [`umount` waited for the servers once the lease had expired, although another namespace had the file system](clients-umount-hangs-after-lease-expiry.md) | `clients/umount-hangs-after-lease-expiry` |
| [`umount` waited for the servers although another namespace had the file system](clients-umount-hangs-without-leader.md) | `clients/umount-hangs-without-leader` |
| [`logmerge umount` kept the mount, and named no inode, after a lost change of its root](clients-umount-keeps-mount-after-loss-in-root.md) | `clients/umount-keeps-mount-after-loss-in-root` |
| [`umount` and SIGTERM dropped a linked `O_TMPFILE` file in an outage, and reported success](clients-umount-loses-linked-tmpfile.md) | `clients/umount-loses-linked-tmpfile` |
| [Unmounting a new bind mount or a namespace's copy commits nothing](clients-umount-of-copy-skips-commit.md) | Removed: [ext4 does the same](../one-kind-of-mount.md#ext4-does-the-same) |
| [`umount` of a `_netdev` mount committed nothing while another namespace had the file system](clients-umount-of-netdev-mount-skips-commit.md) | `clients/umount-of-netdev-mount-skips-commit` |
| [An unmount sent `IN_CLOSE_WRITE` for a name of 256 bytes to watches of the root](clients-umount-sends-false-inotify-event.md) | `clients/umount-sends-false-inotify-event` |
| [`umount2(2)` committed nothing while only another namespace or a newer bind mount had the file system](clients-umount-system-call-skips-commit.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [Some forms of `umount` committed nothing while another namespace had the file system](clients-umount-with-relative-path-skips-commit.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [A library future that was not polled blocked other clients for 18 s, and got its client fenced](clients-unpolled-future-fences-client.md) |  |
| [An unrelated process ended the removal guard, and `cp a b && JOB && rm a` lost both files](clients-unrelated-process-expires-removal-guard.md) | `clients/unrelated-process-expires-removal-guard` |
| [The watchdog kills a mount that a debugger or a cgroup freezer has stopped](clients-watchdog-kills-traced-mount.md) | `clients/watchdog-kills-traced-mount` |
| [The watchdog mapped a library from its own mount, so every unmount failed with `EBUSY`](clients-watchdog-loads-library-from-own-mount.md) | `clients/watchdog-loads-library-from-own-mount` |
| [The watchdog can still map a library from its own mount](clients-watchdog-loads-library-through-file-symlink.md) | `clients/watchdog-loads-library-through-file-symlink` |
| [The watchdog mapped a library from its own mount through a symlink or `LD_PRELOAD`](clients-watchdog-loads-library-through-symlink.md) | `clients/watchdog-loads-library-through-symlink` |
| [Two nodes that wrote from mappings of each other's file waited for a timeout](clients-writes-from-mappings-stall.md) | `clients/writes-from-mappings-stall` |
| [A dead mount keeps the leadership alternating among three partitioned ones](consensus-dead-client-and-partitions-keep-leadership-alternating.md) | `consensus/dead-client-and-partitions-keep-leadership-alternating` |
| [Dead clients kept the leadership alternating between two partitioned ones](consensus-dead-clients-keep-leadership-alternating.md) | `consensus/dead-clients-keep-leadership-alternating` |
| [An append that failed with `ENOSPC` took effect later](consensus-enospc-append-applies-later.md) | `consensus/enospc-append-applies-later` |
| [A leadership transfer that could not succeed fenced every mount](consensus-failed-transfer-fences-idle-mounts.md) | `consensus/failed-transfer-fences-idle-mounts` |
| [A leader change restarts the wait for a dead client](consensus-failover-extends-wait-for-dead-client.md) | `consensus/failover-extends-wait-for-dead-client` |
| [A failover fenced a cut-off mount that no call waited for](consensus-failover-fences-unawaited-mount.md) | `consensus/failover-fences-unawaited-mount` |
| [One hung disk on the leader stopped the cluster](consensus-hung-log-disk-stops-cluster.md) | `consensus/hung-log-disk-stops-cluster` |
| [A commit record over 128 MiB would end the term of every leader](consensus-large-commit-ends-term.md) |  |
| [A Raft entry that was slow to transmit was resent without end](consensus-large-removal-stops-cluster.md) | `consensus/large-removal-stops-cluster` |
| [A late MKNOD reply discarded a synced store](consensus-late-mknod-reply-resets-size.md) | `consensus/late-mknod-reply-resets-size` |
| [A leader that could not connect to the stores kept leading](consensus-leader-cannot-connect-to-stores.md) | `consensus/leader-cannot-connect-to-stores` |
| [Leadership transfers for partitioned clients postponed the fence of a dead client](consensus-leader-transfers-postpone-fence.md) | `consensus/leader-transfers-postpone-fence` |
| [A leader whose port is blocked for every node keeps leading](consensus-leader-with-blocked-port-keeps-leading.md) | `consensus/leader-with-blocked-port-keeps-leading` |
| [A leader that no client reached kept leading, and fenced every mount](consensus-leader-without-clients-keeps-leading.md) | `consensus/leader-without-clients-keeps-leading` |
| [A leader that could not replicate entries kept leading](consensus-leader-without-commits-keeps-leading.md) | `consensus/leader-without-commits-keeps-leading` |
| [A leader to which no store could connect kept leading](consensus-leader-without-store-reports-keeps-leading.md) | `consensus/leader-without-store-reports-keeps-leading` |
| [Two servers without store reports passed the leadership back and forth](consensus-leadership-alternates-without-store-reports.md) | `consensus/leadership-alternates-without-store-reports` |
| [Mounts that each reached another server kept the leadership alternating](consensus-majority-transfers-starve-all-mounts.md) | `consensus/majority-transfers-starve-all-mounts` |
| [A mount that outlives the restore of a snapshot returns other files' bytes](consensus-mount-outlives-snapshot-restore.md) | `consensus/mount-outlives-snapshot-restore` |
| [A mount whose large packets were dropped blocked the others after each fence](consensus-mtu-black-hole-blocks-others-repeatedly.md) | `consensus/mtu-black-hole-blocks-others-repeatedly` |
| [A store counted as reachable although only small packets passed](consensus-mtu-black-hole-extends-wait.md) | `consensus/mtu-black-hole-extends-wait` |
| [After a restart of all servers, stores that could not connect to them refused every write](consensus-new-generation-blocks-stores-without-reports.md) | `consensus/new-generation-blocks-stores-without-reports` |
| [A new leader fenced a mount that reached only the other servers](consensus-new-leader-fences-partitioned-mount.md) | `consensus/new-leader-fences-partitioned-mount` |
| [A new leader that no client reached fenced every mount](consensus-new-leader-without-clients-fences-mounts.md) | `consensus/new-leader-without-clients-fences-mounts` |
| [A server on a copy that lacked only a merge served an unreadable file system](consensus-old-disk-lacks-only-merge.md) | `consensus/old-disk-lacks-only-merge` |
| [One follower's overwritten Raft segment destroyed committed data on every store](consensus-raft-log-hole-loses-commits.md) | `consensus/raft-log-hole-loses-commits` |
| [A handover during the start of a reservation aborted the shard's host](consensus-reservation-assertion-aborts-shard-server.md) | `consensus/reservation-assertion-aborts-shard-server` |
| [A short silence of most shard hosts could move the shards of some](consensus-short-silence-moves-shards.md) |  |
| [Silent stores delayed a fenced mount's rejoin](consensus-silent-stores-delay-rejoin.md) | `consensus/silent-stores-delay-rejoin` |
| [A fenced mount on a slow link never rejoined](consensus-slow-mount-never-rejoins.md) |  |
| [On a slow uplink, a large commit record was sent again forever](consensus-slow-uplink-commit-never-finishes.md) |  |
| [A mount is fenced shortly before most mounts have lost the leader](consensus-staggered-majority-is-fenced.md) | `consensus/staggered-majority-is-fenced` |
| [A leader chose the wrong follower, and fenced a majority that reached the other](consensus-successor-tie-fences-majority.md) | `consensus/successor-tie-fences-majority` |
| [Background work fenced a cut-off mount that no call waited for](consensus-sweep-fences-unawaited-mount.md) | `consensus/sweep-fences-unawaited-mount` |
| [A server that led for the third time fenced the mounts that could not reach it](consensus-twice-returning-leader-fences-most-mounts.md) | `consensus/twice-returning-leader-fences-most-mounts` |
| [The unmount of a file's remover fenced a cut-off mount](consensus-umount-of-remover-fences-unawaited-mount.md) | `consensus/umount-of-remover-fences-unawaited-mount` |
| [An idle mount's unmount fenced a cut-off mount that no call waited for](consensus-umount-of-sweeper-fences-unawaited-mount.md) | `consensus/umount-of-sweeper-fences-unawaited-mount` |
| [After a power failure, two missing stores stopped all service](core-dead-client-log-blocks-restart.md) | `core/dead-client-log-blocks-restart` |
| [A name server that was down prevented every election](core-dead-name-server-prevents-election.md) | `core/dead-name-server-prevents-election` |
| [A name's first address hid its second](core-first-address-of-name-blocks-cluster.md) | `core/first-address-of-name-blocks-cluster` |
| [Stores freed blocks that only they knew to be dead](core-frees-not-witnessed.md) |  |
| [A full store beside a dead one stalled commits for minutes](core-full-store-beside-dead-store-stalls-commits.md) | `core/full-store-beside-dead-store-stalls-commits` |
| [A disk that hung during a formation blocked every later one](core-hung-disk-blocks-formation.md) | `core/hung-disk-blocks-formation` |
| [A server with a hung disk kept four others from resuming](core-hung-fifth-server-prevents-restart.md) | `core/hung-fifth-server-prevents-restart` |
| [A leader with a hung disk kept leading](core-hung-leader-keeps-leading.md) |  |
| [A transient read error made a seal drop synced files](core-intent-records-lost-by-read-errors.md) | `core/intent-records-lost-by-read-errors` |
| [A server that reached only two others kept four from resuming](core-partly-reachable-fifth-server-prevents-restart.md) | `core/partly-reachable-fifth-server-prevents-restart` |
| [Three seconds of read errors at a start emptied every server](core-read-error-makes-servers-discard-logs.md) | `core/read-error-makes-servers-discard-logs` |
| [Open: stores that were lost and replaced confirm the servers' old disks](core-replaced-witnesses-confirm-old-disks.md) | `core/replaced-witnesses-confirm-old-disks` |
| [A confirmed rollback could override servers that commit beyond a partition](core-rollback-overrides-partitioned-majority.md) | `core/rollback-overrides-partitioned-majority` |
| [Open: a confirmed rollback past a merge damages older files](core-rollback-past-merge-damages-older-files.md) | `core/rollback-past-merge-damages-older-files` |
| [Two full stores kept a large merge round from ever completing](core-two-full-stores-stop-merging.md) | `core/two-full-stores-stop-merging` |
| [Commits stopped while the two larger of four stores were down](core-two-of-four-stores-stop-commits.md) | `core/two-of-four-stores-stop-commits` |
| [Servers on old disks lost a change that another node had read](core-two-old-disks-lose-seen-change.md) | `core/two-old-disks-lose-seen-change` |
| [Stores with unreadable positions confirmed logs with unreadable ends](core-unreadable-witnesses-confirm-short-log.md) | `core/unreadable-witnesses-confirm-short-log` |
| [After a failed write, each restarted server discarded its log](core-write-error-makes-servers-discard-logs.md) | `core/write-error-makes-servers-discard-logs` |
| [After a failed write, a store exited at every start](core-write-error-prevents-store-restart.md) | `core/write-error-prevents-store-restart` |
| [One flipped bit hid a whole zone whose header was lost](damaged-checksum-voids-headerless-zone.md) |  |
| [A store that missed a restore was admitted after a later rollback](diverged-store-admitted-after-rollback.md) |  |
| [An emptied store confirmed the log of servers on old disks](empty-witness-verifies-old-disks.md) |  |
| [After a lost reply, a write lock and a read lock covered the same bytes](faults-interrupted-downgrade-duplicates-lock.md) | `faults/interrupted-downgrade-duplicates-lock` |
| [After a fence, a directory stream listed deleted files and omitted synced ones](faults-readdir-uses-old-view-after-fence.md) | `faults/readdir-uses-old-view-after-fence` |
| [Stores that accepted no connection got a mount with a short lease fenced](faults-short-lease-fenced-by-unreachable-stores.md) | `faults/short-lease-fenced-by-unreachable-stores` |
| [A mount with a short lease was fenced in a store outage](faults-short-lease-fenced-in-store-outage.md) | `faults/short-lease-fenced-in-store-outage` |
| [Short Raft stalls kept a stuck client from being fenced](faults-short-raft-stalls-postpone-fence.md) | `faults/short-raft-stalls-postpone-fence` |
| [Stalled Raft disks got healthy mounts fenced](faults-stalled-raft-disks-fence-mounts.md) | `faults/stalled-raft-disks-fence-mounts` |
| [With two servers, replacing a disk needed a rollback](faults-two-servers-cannot-replace-disk.md) | `faults/two-servers-cannot-replace-disk` |
| [Stores that reported but accepted no connection got healthy mounts fenced](faults-unreachable-stores-fence-mounts.md) | `faults/unreachable-stores-fence-mounts` |
| [Many reads during a cut made the replay drop changes](fences-busy-reader-makes-cut-drop-changes.md) | `fences/busy-reader-makes-cut-drop-changes` |
| [Earlier crashes of other nodes ended the protection of a fenced node's removed files](fences-earlier-crashes-shorten-protection-of-removed-files.md) | `fences/earlier-crashes-shorten-protection-of-removed-files` |
| [A mount replayed its changes after `clients evict`](fences-evicted-client-replays.md) | `fences/evicted-client-replays` |
| [`clients evict` did not free the file locks of a running mount](fences-eviction-keeps-file-locks.md) | `fences/eviction-keeps-file-locks` |
| [A failover during a rejoin made every later snapshot warn of a healthy mount](fences-failover-at-rejoin-marks-snapshots-incomplete.md) | `fences/failover-at-rejoin-marks-snapshots-incomplete` |
| [A failover shortened the protection of a fenced node's removed files](fences-failover-loses-fenced-nodes-removed-file.md) | `fences/failover-loses-fenced-nodes-removed-file` |
| [A full file system dropped a fenced node's replay](fences-full-file-system-drops-replay.md) | `fences/full-file-system-drops-replay` |
| [An intent record during a commit made a node's own writes count as another node's](fences-intent-record-with-mapped-file-drops-changes.md) | `fences/intent-record-with-mapped-file-drops-changes` |
| [Another node's close deleted a removed file that a fenced node had open](fences-last-close-deletes-fenced-nodes-removed-file.md) | `fences/last-close-deletes-fenced-nodes-removed-file` |
| [A lock that root had lost did not stop the replay of its job](fences-lock-of-another-uid-lets-replay-into-critical-section.md) | `fences/lock-of-another-uid-lets-replay-into-critical-section` |
| [A replay did not compare the result of `F_GETLK`](fences-lock-test-is-no-answer.md) | `fences/lock-test-is-no-answer` |
| [Another uid's mapped store outlived a lost file lock](fences-mapped-store-of-other-uid-enters-critical-section.md) | `fences/mapped-store-of-other-uid-enters-critical-section` |
| [A replay applied stores through a mapping inside the next lock holder's critical section](fences-mapped-store-replayed-in-next-critical-section.md) | `fences/mapped-store-replayed-in-next-critical-section` |
| [A flapping link made a replay drop its changes](fences-ninth-fence-drops-replay.md) |  |
| [A node's own change of listed xattrs counted as another node's](fences-own-xattr-change-with-mapped-file-drops-changes.md) | `fences/own-xattr-change-with-mapped-file-drops-changes` |
| [A path walk counts as a read of each ancestor's time](fences-path-walk-makes-sibling-mkdir-drop-changes.md) | `fences/path-walk-makes-sibling-mkdir-drop-changes` |
| [A second pause during a rejoin lost an open removed file](fences-pause-at-rejoin-loses-removed-file.md) | `fences/pause-at-rejoin-loses-removed-file` |
| [A reader of a mapped file made a replay drop its changes](fences-polling-reader-with-mapped-file-drops-changes.md) | `fences/polling-reader-with-mapped-file-drops-changes` |
| [Every later snapshot named the client of a crashed host](fences-rebooted-host-stays-missing-in-snapshots.md) | `fences/rebooted-host-stays-missing-in-snapshots` |
| [After a replay, a removal could pass the failing writeback of its output](fences-removal-passes-failing-writeback.md) |  |
| [After a fence, a rename did not wait for its file's writebacks](fences-rename-passes-deferred-writebacks.md) | `fences/rename-passes-deferred-writebacks` |
| [A replay removed an input and then discarded its mapped output](fences-replay-removes-input-and-discards-mapped-output.md) | `fences/replay-removes-input-and-discards-mapped-output` |
| [A replay removed the only copy of a file, because it had created that copy](fences-replay-removes-only-copy-after-changed-answer.md) | `fences/replay-removes-only-copy-after-changed-answer` |
| [A replay made an output newer than its later source, and left files in a new directory old](fences-replay-reorders-file-times.md) | `fences/replay-reorders-file-times` |
| [A replayed write was older than the output that another node had built from the old contents](fences-replayed-write-is-older-than-stale-output.md) | `fences/replayed-write-is-older-than-stale-output` |
| [A second cut lost the stores that were still being written back after the first](fences-second-cut-during-writeback-loses-stores.md) | `fences/second-cut-during-writeback-loses-stores` |
| [With a mapped file, a second cut dropped changes](fences-second-cut-with-mapped-file-drops-changes.md) | `fences/second-cut-with-mapped-file-drops-changes` |
| [An unlock without a reply counted as a lost lock](fences-unanswered-unlock-drops-unrelated-changes.md) | `fences/unanswered-unlock-drops-unrelated-changes` |
| [A change of a file that is open but unread makes a replay unclean](fences-unread-open-file-refuses-uid.md) | `fences/unread-open-file-refuses-uid` |
| [Path walks locked the time of an active directory](fences-walk-locks-time-of-active-directory.md) | `fences/walk-locks-time-of-active-directory` |
| [Incremental archives of snapshots restored two directories with each other's files](field-incremental-tar-of-snapshots-swaps-directories.md) | `field/incremental-tar-of-snapshots-swaps-directories` |
| [`link` within one directory fails with `EXDEV` (open)](field-link-fails-outside-removed-project.md) | `field/link-fails-outside-removed-project` |
| [`mount` failed in a directory with an entry named `logmerge`](field-mount-fails-in-directory-with-logmerge-entry.md) | `field/mount-fails-in-directory-with-logmerge-entry` |
| [After any fence, a closed removed file kept its quota for 3 min](field-quota-keeps-closed-removed-file.md) | `field/quota-keeps-closed-removed-file` |
| [A rename over a file of more than 64 MiB got a false `EDQUOT`](field-rename-over-large-file-exceeds-quota.md) | `field/rename-over-large-file-exceeds-quota` |
| [A write that exactly fits in a quota can get `EDQUOT` (open)](field-write-within-quota-fails-after-remote-stat.md) | `field/write-within-quota-fails-after-remote-stat` |
| [A cached read returned a write's new bytes, cut at the old size](history-cached-read-tears-extending-write.md) | `history/cached-read-tears-extending-write` |
| [A descriptor wrote on past a write that a rollback took back](history-descriptor-writes-past-rollback.md) | `history/descriptor-writes-past-rollback` |
| [fgetxattr returned an old ACL after a remote change and its commit](history-fgetxattr-returns-old-acl.md) | `history/fgetxattr-returns-old-acl` |
| [After `umount -f`, a page in another CPU's LRU batch kept old data](history-forced-umount-keeps-batched-page.md) | `history/forced-umount-keeps-batched-page` |
| [After `umount -f`, mappings and `sendfile` return old data](history-forced-umount-keeps-old-data.md) | `history/forced-umount-keeps-old-data` |
| [After `umount -f`, a page that is mapped twice keeps old data](history-forced-umount-keeps-shared-page.md) | `history/forced-umount-keeps-shared-page` |
| [After `umount -f`, a mapping without a descriptor returned old data](history-forced-umount-keeps-unfaulted-pages.md) | `history/forced-umount-keeps-unfaulted-pages` |
| [`open` took three leases after a truncation and the last close](history-open-stalls-three-leases.md) | `history/open-stalls-three-leases` |
| [Two racing renames of one file both succeeded](history-racing-renames-both-succeed.md) | `history/racing-renames-both-succeed` |
| [A removal used up the report of a loss](history-removal-consumes-loss-report.md) | `history/removal-consumes-loss-report` |
| [A replay let another node's appends into a finished `writev`](history-replay-tears-writev.md) | `history/replay-tears-writev` |
| [Replayed appends exceeded the quota of a project that had got the file meanwhile](history-replayed-append-exceeds-quota.md) | `history/replayed-append-exceeds-quota` |
| [A rollback took back a synced output, and the job then removed its input](history-rollback-refuses-no-user-of-synced-changes.md) | `history/rollback-refuses-no-user-of-synced-changes` |
| [`sendfile` after `open` missed an append that `stat` had shown](history-sendfile-after-open-misses-append.md) | `history/sendfile-after-open-misses-append` |
| [`sendfile` missed a running change that `pread` had returned](history-sendfile-misses-running-change.md) | `history/sendfile-misses-running-change` |
| [A registration whose answer was lost stayed as a second client](history-unanswered-registration-stays-as-silent-client.md) | `history/unanswered-registration-stays-as-silent-client` |
| [A store with a hung disk was briefly shown as down](hung-disk-shown-as-down.md) |  |
| [A client was fenced if a store request was queued for 30 leases](known-k16-queued-store-request-fences-client.md) |  |
| [The item count was not checked for a replanned round with intermediate trees](known-k17-replanned-round-is-not-counted.md) |  |
| [A permission refresh that timed out was never repeated](known-k20-permission-refresh-gives-up.md) |  |
| [The leader's memory grew under hand-offs](known-k31-leader-memory-grows.md) |  |
| [The library's `commit` succeeded after `close`](library-commit-after-close.md) |  |
| [The library's `remove_file("g/.")` deleted the file `g`](library-path-suffix-ignored.md) |  |
| [A hung /var/tmp hung the whole mount](limits-blocked-var-tmp-hangs-mount.md) | `limits/blocked-var-tmp-hangs-mount` |
| [A new limit left the credit of an uncounted owner](limits-late-limit-keeps-credit-of-recount.md) | `limits/late-limit-keeps-credit-of-recount` |
| [A mapping or a recount let a user exceed any quota by any amount](limits-mapping-exceeds-quota.md) | `limits/mapping-exceeds-quota` |
| [When over 32 mounts were fenced together, most dropped unseen changes](limits-mass-fence-drops-unseen-changes.md) | `limits/mass-fence-drops-unseen-changes` |
| [Quotas lapsed after the usage table had overflowed](limits-quota-ignored-after-usage-table-overflow.md) | `limits/quota-ignored-after-usage-table-overflow` |
| [Reads of a fenced node's old files made it drop unseen changes](limits-reads-during-fence-drop-unseen-changes.md) | `limits/reads-during-fence-drop-unseen-changes` |
| [A remote read during a scattered writeback stalled a mount, or got it fenced](limits-remote-read-of-scattered-mapping-stalls-mount.md) | `limits/remote-read-of-scattered-mapping-stalls-mount` |
| [Open: a restart of all shard servers overloads the leader](limits-restart-of-all-shard-servers-overloads-leader.md) |  |
| [The move of a shard stalled a loaded cluster for up to 25 s](limits-shard-move-stalls-loaded-cluster.md) |  |
| [At a thread limit the mount aborted, and its watchdog left old pages mapped](limits-thread-limit-aborts-mount-and-keeps-old-pages.md) | `limits/thread-limit-aborts-mount-and-keeps-old-pages` |
| [Repeated non-blocking lock attempts fenced a holder that was cut off from the stores](lock-polling-fences-holder.md) |  |
| [An append never returned after a fence](locks-append-hangs-after-fence.md) | `locks/append-hangs-after-fence` |
| [While one store's port was blocked, a lock holder without stores was never fenced](locks-blocked-store-port-prevents-fence.md) | `locks/blocked-store-port-prevents-fence` |
| [The mount that applied forwarded appends missed them, and overwrote them](locks-delegate-reads-stale-log.md) | `locks/delegate-reads-stale-log` |
| [A file lock's holder that gets no large packet from the stores has no deadline](locks-flock-holder-without-large-replies.md) | `locks/flock-holder-without-large-replies` |
| [With one store down, a file lock's holder that could not reach another had no deadline](locks-flock-holder-without-one-store.md) | `locks/flock-holder-without-one-store` |
| [A holder of a file lock that reached no store was never fenced](locks-flock-holder-without-stores.md) | `locks/flock-holder-without-stores` |
| [`F_GETLK` reported part of a lock](locks-getlk-reports-unmerged-range.md) | `locks/getlk-reports-unmerged-range` |
| [The append of a killed process followed a rewrite of its file](locks-killed-append-follows-rewrite.md) | `locks/killed-append-follows-rewrite` |
| [A signal in `flock(LOCK_NB)` got a healthy mount fenced](locks-killed-trylock-fences-mount.md) | `locks/killed-trylock-fences-mount` |
| [A cancelled `File::unlock_all` kept the file lock until its client closed](locks-library-cancelled-unlock-all-leaks-lock.md) |  |
| [An unlink deleted a file that a rejoined library client had open](locks-library-open-file-deleted-after-rejoin.md) | `locks/library-open-file-deleted-after-rejoin` |
| [A request for a free file lock fenced a healthy node](locks-lock-request-fences-mapper-at-backlog-limit.md) | `locks/lock-request-fences-mapper-at-backlog-limit` |
| [A descriptor that had lost its lock read the new version without an error](locks-lost-lock-reads-from-cache.md) | `locks/lost-lock-reads-from-cache` |
| [One process's byte-range locks stalled every client at a failover](locks-many-range-locks-stall-cluster.md) | `locks/many-range-locks-stall-cluster` |
| [`F_GETLK` gives the lock of an open file description a process id](locks-ofd-lock-has-process-id.md) | `locks/ofd-lock-has-process-id` |
| [`F_OFD_GETLK` with `F_UNLCK` reported the locks of others](locks-ofd-lock-queries-are-wrong.md) | `locks/ofd-lock-queries-are-wrong` |
| [Open file description locks stalled a whole mount for 2.5 s](locks-ofd-locks-stall-mount.md) | `locks/ofd-locks-stall-mount` |
| [A client that could not reach a shard host waited without limit](locks-one-client-cannot-reach-shard-host.md) | `locks/one-client-cannot-reach-shard-host` |
| [An append that failed with `BacklogFull` took effect later](locks-refused-append-applies-later.md) | `locks/refused-append-applies-later` |
| [A client that was cut off from the stores had no deadline](locks-stuck-client-blocks-during-partial-outage.md) | `locks/stuck-client-blocks-during-partial-outage` |
| [A stuck client has no deadline during a store outage](locks-stuck-client-has-no-deadline-during-outage.md) | `locks/stuck-client-has-no-deadline-during-outage` |
| [Shards stayed on an unreachable host once a third of the hosts were excluded](locks-two-unreachable-hosts-block-forever.md) | `locks/two-unreachable-hosts-block-forever` |
| [Each unlock waited for every user's mapped pages](locks-unlock-waits-for-other-users-mapping.md) | `locks/unlock-waits-for-other-users-mapping` |
| [An unreachable host kept its shards for three leases while most clients were idle](locks-unreachable-host-with-idle-clients.md) | `locks/unreachable-host-with-idle-clients` |
| [A merge task that panicked would abort every mount, and then the servers](merge-panic-aborts-every-node.md) |  |
| [A process that waited for another file system hung the mount](mounts-blocked-process-hangs-mount.md) | `mounts/blocked-process-hangs-mount` |
| [A bind mount of a file fails once the original is replaced (open)](mounts-file-bind-mount-fails-after-replacement.md) | `mounts/file-bind-mount-fails-after-replacement` |
| [`linkat` applied `fs.protected_hardlinks` with old set-id bits](mounts-linkat-uses-old-setuid-bit.md) | `mounts/linkat-uses-old-setuid-bit` |
| [A lookup of a renamed directory's new name unmounted everything below it](mounts-lookup-of-new-name-detaches-submount.md) | `mounts/lookup-of-new-name-detaches-submount` |
| [A mount without `CAP_SYS_CHROOT` detached containers' submounts](mounts-mount-without-chroot-capability-detaches-submounts.md) | `mounts/mount-without-chroot-capability-detaches-submounts` |
| [A directory kept its old name after a move below a covered path](mounts-move-below-covered-directory-is-not-followed.md) | `mounts/move-below-covered-directory-is-not-followed` |
| [A process in `accept` blocked other nodes' renames for 10 s](mounts-returned-call-blocks-remote-renames.md) | `mounts/returned-call-blocks-remote-renames` |
| [A racing `stat` returns a directory's old times](mounts-stat-returns-old-directory-times.md) |  |
| [Each watched directory stalled a lookup for 5 s after a remote `chmod`](mounts-watched-directories-stall-after-chmod.md) | `mounts/watched-directories-stall-after-chmod` |
| [A write shortly below 2^63 was stored at the end of the file](mounts-write-near-maximum-size-is-misplaced.md) | `mounts/write-near-maximum-size-is-misplaced` |
| [`access` used an old mode on an inode that its mount cannot refresh](names-access-uses-old-mode.md) | `names/access-uses-old-mode` |
| [A remote `chmod` unhashed a directory if a local thread was blocked elsewhere](names-blocked-thread-unhashes-directory.md) | `names/blocked-thread-unhashes-directory` |
| [A mount answered with a name after another mount had shown its removal](names-changing-mount-answers-from-cache.md) | `names/changing-mount-answers-from-cache` |
| [Another node's rename detached the mounts of a job under `chroot`](names-chrooted-job-loses-submount.md) | `names/chrooted-job-loses-submount` |
| [An open with O_CREAT that lost a race ignored the ACL](names-create-race-ignores-acl.md) | `names/create-race-ignores-acl` |
| [`open_by_handle_at` gave `ESTALE` for an evicted directory](names-directory-handle-stale-after-rename.md) | `names/directory-handle-stale-after-rename` |
| [One user exhausted a mount's memory and `/var/tmp`](names-directory-streams-exhaust-mount.md) | `names/directory-streams-exhaust-mount` |
| [A non-owner's `chown(path, -1, -1)` removed capabilities and the setgid bit](names-empty-chown-by-non-owner-removes-privileges.md) | `names/empty-chown-by-non-owner-removes-privileges` |
| [A stream of an empty directory stayed empty after `seekdir`](names-empty-stream-never-sees-new-entries.md) | `names/empty-stream-never-sees-new-entries` |
| [Racing exchanges of a file with a directory fail with `ESTALE`](names-exchange-of-file-and-directory-estale.md) | `names/exchange-of-file-and-directory-estale` |
| [`getcwd` returned a temporary name while another node exchanged two mount points](names-exchanged-mount-point-has-temporary-name.md) | `names/exchanged-mount-point-has-temporary-name` |
| [An open that failed with ETXTBSY emptied the running program](names-failed-open-empties-running-program.md) | `names/failed-open-empties-running-program` |
| [A rename that failed with `ENOENT` broke `getcwd` in its target](names-failed-rename-unhashes-directory.md) | `names/failed-rename-unhashes-directory` |
| [The first check through a descriptor uses an old mode, on an inode that its mount cannot refresh](names-fchdir-uses-old-mode.md) | `names/fchdir-uses-old-mode` |
| [A user's mount resolves no uncached file handle once it has had an upper layer](names-file-handle-estale-after-overlay.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [`open_by_handle_at` gave `ESTALE` for a file that exists](names-file-handle-stale-after-rename.md) | `names/file-handle-stale-after-rename` |
| [`getcwd` and `..` missed a rename on a covered mount, and after a fence](names-getcwd-and-parent-are-old.md) | `names/getcwd-and-parent-are-old` |
| [`getcwd` was old after a rename that had won a race](names-getcwd-old-after-lost-rename-race.md) | `names/getcwd-old-after-lost-rename-race` |
| [`getcwd` returns the old name after another node has listed the new one](names-getcwd-old-after-other-node-saw-rename.md) | `names/getcwd-old-after-other-node-saw-rename` |
| [`getcwd` is old on a fenced mount](names-getcwd-old-during-fence.md) | `names/getcwd-old-during-fence` |
| [Another node's exchange gave `getcwd` a temporary name, and could detach a mount](names-getcwd-returns-temporary-name.md) | `names/getcwd-returns-temporary-name` |
| [fgetxattr returned a replaced ACL without a time limit](names-getxattr-returns-old-acl.md) | `names/getxattr-returns-old-acl` |
| [Killing a waiting `rmdir` or `rename` broke `getcwd` and detached mounts](names-killed-rmdir-unhashes-directory.md) | `names/killed-rmdir-unhashes-directory` |
| [A late `mkdir` reply undid another node's rename for `getcwd` and `..`](names-late-mkdir-reply-moves-directory-back.md) | `names/late-mkdir-reply-moves-directory-back` |
| [A `chmod` of a directory that its node is moving stalls the calls there](names-local-chmod-stalls-directory-renames.md) | `names/local-chmod-stalls-directory-renames` |
| [`..` stayed old after a remote move to a path longer than `PATH_MAX`](names-long-path-keeps-old-parent.md) | `names/long-path-keeps-old-parent` |
| [Removing a hard link was slow, and could stall, on a mount that had had an overlay](names-lookup-stalls-link-removal-after-overlay.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [mkdir failed with ESTALE when another node moved a directory to its name](names-mkdir-race-estale.md) | `names/mkdir-race-estale` |
| [A replaced ACL granted access after a delayed GETATTR](names-old-acl-after-delayed-getattr.md) | `names/old-acl-after-delayed-getattr` |
| [On Linux 6.1, a directory's old name resolved during a late local rename](names-old-name-during-late-local-rename.md) |  |
| [The old name of a directory with submounts was found during its rename](names-old-name-found-during-rename.md) | `names/old-name-found-during-rename` |
| [A previous owner took a file back after a remote chown](names-old-owner-sets-acl.md) | `names/old-owner-sets-acl` |
| [An open directory gave `ESTALE` if its `open` had raced a local `rmdir`](names-open-directory-estale-after-local-rmdir.md) | `names/open-directory-estale-after-local-rmdir` |
| [`open` used the old mode after `stat` had reported that of a running local `chmod`](names-open-uses-old-mode-after-stat.md) | `names/open-uses-old-mode-after-stat` |
| [`open` passed the check of a mode that another node had replaced](names-open-uses-old-mode.md) | `names/open-uses-old-mode` |
| [On overlayfs, removing a file's first name broke its other links](names-overlay-closed-link-unusable.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [On overlayfs, a copied file gave `ESTALE` after a mount with a cold cache](names-overlay-copied-file-estale-after-remount.md) | `names/overlay-copied-file-estale-after-remount` |
| [On overlayfs, a copy's inode number changes after a mount with a cold cache](names-overlay-copy-changes-inode-number.md) | `names/overlay-copy-changes-inode-number` |
| [On overlayfs, a copy gives `ESTALE` once its lower file has gained a link](names-overlay-copy-estale-after-lower-link.md) | `names/overlay-copy-estale-after-lower-link` |
| [An overlayfs copy-up cleared the set-id bits](names-overlay-copy-up-clears-setid.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [An overlayfs copy-up removed file capabilities](names-overlay-copy-up-removes-capabilities.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [overlayfs ignored the mode that an ACL had set](names-overlay-ignores-acl-mode.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [With `index=on`, overlayfs took two links for two files, and undid a synced write](names-overlay-index-loses-synced-write.md) | `names/overlay-index-loses-synced-write` |
| [On overlayfs, a link was unusable once another file had its first name](names-overlay-link-unusable-after-name-reuse.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [On overlayfs, a link was unusable after a rename over another link](names-overlay-link-unusable-after-other-link-replaced.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [On overlayfs, `ln a b; rm a` of a lower file made `b` unusable](names-overlay-link-unusable-after-whiteout.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [On overlayfs, a link is unusable while the file is open without its first name](names-overlay-link-unusable.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [An open lower file with two links was deleted after its copy-up](names-overlay-linked-open-file-deleted-after-copy-up.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [With `metacopy=on`, a removed file was deleted while it was open](names-overlay-metacopy-removed-file-estale.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [With `metacopy=on`, `fstat` of an open, removed file gave `ESTALE`](names-overlay-metacopy-unwritten-file-estale.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [On overlayfs, a truncation from a user namespace kept the set-id bits](names-overlay-namespace-truncate-keeps-setid.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [On overlayfs, a file that was opened before its copy-up was deleted while open](names-overlay-open-file-deleted-after-copy-up.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [An overlay whose lower layer alone is on a user's mount can lose access to copied files](names-overlay-origin-estale-without-root.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [On overlayfs, a rename over one of two equally named `O_TMPFILE` files fails](names-overlay-rename-over-equally-named-tmpfile-estale.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [On overlayfs, a rename over a link fails once another file has its first name](names-overlay-rename-over-link-estale.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [On overlayfs, a rename over a file from `O_TMPFILE` failed with `EINVAL`](names-overlay-rename-over-open-tmpfile-einval.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [On overlayfs, a user could not recreate a name in a sticky directory](names-overlay-sticky-directory-eperm.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [A rename over an `O_TMPFILE` file fails if it replaced a whiteout, or its directory is gone](names-overlay-tmpfile-over-whiteout-estale.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [On overlayfs, another user's truncation kept the set-id bits](names-overlay-truncate-keeps-setid.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [On overlayfs, setgid without group execute permission survived a non-member's write](names-overlay-write-keeps-setgid.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [On a read-only mount, `getcwd` returned a temporary name during a remote exchange](names-read-only-exchange-has-temporary-name.md) | `names/read-only-exchange-has-temporary-name` |
| [A read-only mount's superblock stays `rw` after a remote exchange](names-read-only-mount-remainders.md) |  |
| [Another node's exchange with a directory without submounts detached a submount](names-remote-exchange-detaches-submount.md) | `names/remote-exchange-detaches-submount` |
| [Another node's rename of a directory detached the mounts below it](names-remote-rename-detaches-mounts.md) | `names/remote-rename-detaches-mounts` |
| [A mount that had had an overlayfs upper layer kept the space of removed files](names-removed-file-keeps-space-with-overlay.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [A race let a user move a directory without write access to it](names-rename-race-moves-forbidden-directory.md) | `names/rename-race-moves-forbidden-directory` |
| [rename(x, x) left a live directory empty on one mount](names-rename-to-same-name-hides-entries.md) | `names/rename-to-same-name-hides-entries` |
| [Before Linux 6.14, a renamed directory kept its old name](names-renamed-directory-keeps-old-name.md) | `names/renamed-directory-keeps-old-name` |
| [On a mount by a user other than root, `link` and `inotify_add_watch` fail on a name that another node replaces](names-replaced-file-errors-without-root.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [`link` gave `EPERM`, and `inotify_add_watch` `ESTALE`, on a name that another node replaces](names-replaced-file-false-errors.md) | `names/replaced-file-false-errors` |
| [`fallocate` by root cleared setuid if the file had capabilities](names-root-fallocate-clears-setuid.md) | `names/root-fallocate-clears-setuid` |
| [A user in a rootless container could not change its own files on overlayfs](names-rootless-overlay-eperm.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [`fallocate` ignored `CAP_FSETID`, and a non-owner's `chown(-1, -1)` of a set-id file succeeded](names-setid-bits-ignore-capabilities.md) | `names/setid-bits-ignore-capabilities` |
| [Five calls kept a set-id bit that ext4 clears](names-setid-bits-kept.md) | `names/setid-bits-kept` |
| [setxattr left the ctime, so an incremental backup omitted the file](names-setxattr-keeps-ctime.md) | `names/setxattr-keeps-ctime` |
| [A user removed another user's file from a sticky directory](names-sticky-race-user-namespace.md) | `names/sticky-race-user-namespace` |
| [Busy readers inside submounts delay a remote exchange](names-submount-readers-delay-exchange.md) | `names/submount-readers-delay-exchange` |
| [An O_TMPFILE file lost its inherited ACL](names-tmpfile-loses-default-acl.md) | `names/tmpfile-loses-default-acl` |
| [`umount` failed with `EBUSY` directly after the mount](names-umount-busy-after-mount.md) | `names/umount-busy-after-mount` |
| [`umount(2)` gives `EBUSY` during another node's rename or `chown`](names-umount-busy-during-remote-rename.md) | `names/umount-busy-during-remote-rename` |
| [After a `chown` whose client dies, the new owner's `fchmod` fails on other nodes](names-unannounced-chown-fails-fchmod.md) | `names/unannounced-chown-fails-fchmod` |
| [On a mount by a user other than root, a lookup during a remote rename can detach submounts](names-unprivileged-mount-loses-submounts.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [An open file gives `EIO` after a remote `chmod`, if its mount cannot reach it](names-unreachable-open-file-gives-eio.md) | `names/unreachable-open-file-gives-eio` |
| [A new leader granted space that a client still held as credit](new-leader-ignores-unreported-credit.md) |  |
| [Workers, shard servers and writers that ran through a restore acted on the restored cluster](nodes-outlive-restore.md) |  |
| [`stores activate` in a restored copy brought back the original's address](operator-activated-store-of-copy-is-original.md) | `operator/activated-store-of-copy-is-original` |
| [After a small store is added, groups move back and forth while clients write](operator-added-store-never-stops-rebalancing.md) | `operator/added-store-never-stops-rebalancing` |
| [A blocked log stopped mounts, stores and shard servers](operator-blocked-log-stops-nodes.md) | `operator/blocked-log-stops-nodes` |
| [A capacity lowered at the upgrade was accepted without room for writes](operator-capacity-lowered-at-upgrade.md) |  |
| [A store refuses a capacity equal to the size of its `blocks` file](operator-capacity-of-block-file-is-refused.md) | `operator/capacity-of-block-file-is-refused` |
| [A capacity that was lowered at the upgrade was not checked, and blocked every commit](operator-capacity-unchecked-at-upgrade.md) | `operator/capacity-unchecked-at-upgrade` |
| [A node whose clock showed 1970 refused every peer](operator-clock-before-1975-refuses-peers.md) | `operator/clock-before-1975-refuses-peers` |
| [A store that `cluster up` added gave no capacity](operator-cluster-up-added-store-adds-no-capacity.md) | `operator/cluster-up-added-store-adds-no-capacity` |
| [`cluster up` did not restart a node that was still stopping](operator-cluster-up-misses-stopping-node.md) | `operator/cluster-up-misses-stopping-node` |
| [`status --wait` and a new mount failed right after `credentials rotate`](operator-commands-fail-after-rotation.md) | `operator/commands-fail-after-rotation` |
| [Deleting the first of two pending snapshots of one cut dropped their reserve](operator-deleted-pending-snapshot-drops-reserve.md) | `operator/deleted-pending-snapshot-drops-reserve` |
| [`df` showed 0 bytes available after a restart of all servers](operator-df-shows-no-space-before-verification.md) |  |
| [A discard left files unrepaired, and named only the first](operator-discard-names-one-unrepaired-file.md) | `operator/discard-names-one-unrepaired-file` |
| [`discard-lost-metadata` did not name files whose data became zeros](operator-discard-ranges-omit-zeroed-files.md) | `operator/discard-ranges-omit-zeroed-files` |
| [A discard succeeded although its last scan had read nothing](operator-discard-succeeds-after-incomplete-scan.md) | `operator/discard-succeeds-after-incomplete-scan` |
| [`discard-lost-metadata` took a failing disk for a lost node](operator-discard-takes-disk-errors-for-loss.md) | `operator/discard-takes-disk-errors-for-loss` |
| [`discard-lost-metadata` took a block in an unreadable page for a lost one](operator-discard-takes-hidden-blocks-for-loss.md) | `operator/discard-takes-hidden-blocks-for-loss` |
| [`discard-lost-metadata --confirm` fenced the clients of a healthy cluster](operator-discard-wrong-code-fences-clients.md) | `operator/discard-wrong-code-fences-clients` |
| [After a discard of the root inode, every running mount failed](operator-discarded-root-needs-new-mount.md) | `operator/discarded-root-needs-new-mount` |
| [After a rollback past the replacement of three stores, no drain ended](operator-drain-hangs-after-rollback.md) | `operator/drain-hangs-after-rollback` |
| [`stores drain` never returned while a second store's disk was full](operator-drain-waits-for-other-full-store.md) | `operator/drain-waits-for-other-full-store` |
| [A failover in a restored copy stopped the original](operator-failover-of-restored-copy-stops-original.md) | `operator/failover-of-restored-copy-stops-original` |
| [A path in an overlay selected an unrelated directory](operator-find-in-overlay-scans-other-directory.md) | `operator/find-in-overlay-scans-other-directory` |
| [`find` printed the paths of a directory that had been renamed](operator-find-prints-paths-of-renamed-top.md) | `operator/find-prints-paths-of-renamed-top` |
| [On a full file system a schedule stopped, and so freed no removed file](operator-full-file-system-stops-schedule.md) |  |
| [SIGHUP killed every kind of node](operator-hangup-stops-nodes.md) | `operator/hangup-stops-nodes` |
| [An idle snapshot mount needed a leader after a rebalancing](operator-idle-snapshot-mount-needs-leader-after-rebalance.md) | `operator/idle-snapshot-mount-needs-leader-after-rebalance` |
| [A repeated `discard-lost-metadata` skipped its fence](operator-interrupted-discard-skips-fence.md) | `operator/interrupted-discard-skips-fence` |
| [Ctrl-C of a scan left a dead client with locks](operator-interrupted-scan-leaves-dead-client.md) | `operator/interrupted-scan-leaves-dead-client` |
| [`quota set --project` did not enforce the limit of an unfinished project](operator-limit-of-unfinished-project-is-not-enforced.md) | `operator/limit-of-unfinished-project-is-not-enforced` |
| [With `lease=1h`, `cluster up` took tens of seconds](operator-long-lease-delays-cluster-up.md) | `operator/long-lease-delays-cluster-up` |
| [A capacity below the size of `blocks` was refused without the minimum](operator-low-capacity-prints-no-minimum.md) | `operator/low-capacity-prints-no-minimum` |
| [`merge wait` did not return while a store could not write](operator-merge-wait-hangs-on-full-store.md) | `operator/merge-wait-hangs-on-full-store` |
| [`merge wait` hung when a tree node was lost](operator-merge-wait-hangs-on-lost-node.md) | `operator/merge-wait-hangs-on-lost-node` |
| [A mount from `mount -t logmerge` kept its caller's directory and descriptors](operator-mount-helper-keeps-caller-state.md) | `operator/mount-helper-keeps-caller-state` |
| [A mount of a restored copy mounted the original](operator-mount-of-restored-copy-joins-original.md) | `operator/mount-of-restored-copy-joins-original` |
| [After a server had moved, a shard server that started never caught up](operator-moved-server-blocks-new-shard-server.md) | `operator/moved-server-blocks-new-shard-server` |
| [After a server had moved, every store was down](operator-moved-server-keeps-old-connections.md) | `operator/moved-server-keeps-old-connections` |
| [An idle client probed the stores of an old cluster map](operator-moved-store-reported-unreachable.md) | `operator/moved-store-reported-unreachable` |
| [A new leader did not contact stores that had moved](operator-moved-stores-block-commits-after-failover.md) | `operator/moved-stores-block-commits-after-failover` |
| [A file that loses its name and a data block keeps the cluster degraded](operator-nameless-file-keeps-cluster-degraded.md) | `operator/nameless-file-keeps-cluster-degraded` |
| [The cluster never became healthy after `discard-lost-metadata`](operator-never-healthy-after-discard.md) | `operator/never-healthy-after-discard` |
| [An election hid that the servers ran on old disk copies](operator-old-server-disks-undetected-after-election.md) | `operator/old-server-disks-undetected-after-election` |
| [Servers on old disk copies served old data while the stores were down](operator-old-servers-serve-without-stores.md) | `operator/old-servers-serve-without-stores` |
| [A schedule reserved all space while merging was paused](operator-pending-snapshots-reserve-all-space.md) | `operator/pending-snapshots-reserve-all-space` |
| [`recover` did not see stores that had been added](operator-recover-ignores-added-stores.md) | `operator/recover-ignores-added-stores` |
| [`recover` took another cluster's server for the lost one](operator-recover-takes-other-cluster-for-lost-server.md) | `operator/recover-takes-other-cluster-for-lost-server` |
| [A remount failed because the previous process still had the metrics address](operator-remount-finds-metrics-address-in-use.md) | `operator/remount-finds-metrics-address-in-use` |
| [After a discard, removing one name deleted a file that had another](operator-removal-after-discard-deletes-linked-file.md) | `operator/removal-after-discard-deletes-linked-file` |
| [A replaced server's old machine made its replacement seem to catch up](operator-replaced-server-flaps-health.md) | `operator/replaced-server-flaps-health` |
| [A restored sparse file had old data in its holes](operator-restored-file-has-old-bytes-after-discard.md) | `operator/restored-file-has-old-bytes-after-discard` |
| [Files that were restored after a discard vanished](operator-restored-files-vanish-after-discard.md) | `operator/restored-files-vanish-after-discard` |
| [After a rollback, a freed snapshot was listed as ready](operator-rollback-lists-freed-snapshot-as-ready.md) |  |
| [A backup that was restored on other machines stopped the running cluster](operator-rollback-of-copy-stops-original-cluster.md) | `operator/rollback-of-copy-stops-original-cluster` |
| [After a rollback on a slow clock, a running mount could never commit](operator-rollback-with-slow-clock.md) | `operator/rollback-with-slow-clock` |
| [A connected node kept old credentials valid for good, and a restart cut nodes off](operator-rotation-has-no-deadline.md) | `operator/rotation-has-no-deadline` |
| [`find` and `du` omitted changes and exited 0](operator-scan-omits-changes-silently.md) | `operator/scan-omits-changes-silently` |
| [A schedule deleted every readable snapshot while merging was stopped](operator-schedule-deletes-last-ready-snapshot.md) | `operator/schedule-deletes-last-ready-snapshot` |
| [A second rollback stops a store that missed no restore](operator-second-rollback-stops-intact-store.md) | `operator/second-rollback-stops-intact-store` |
| [Nodes that missed a restore from a cold backup brought back the abandoned history](operator-server-missed-restore-replaces-log.md) | `operator/server-missed-restore-replaces-log` |
| [A shard server exited during `credentials rotate`](operator-shard-server-exits-on-rotation.md) | `operator/shard-server-exits-on-rotation` |
| [A shard server that ran through a restore served the abandoned state](operator-shard-server-outlives-restore.md) | `operator/shard-server-outlives-restore` |
| [A mount that got its new credentials late lost its uncommitted writes](operator-slow-rotation-fences-mount.md) | `operator/slow-rotation-fences-mount` |
| [A new leader fenced a silent client that nobody waited for](operator-slow-rotation-fences-unawaited-mount.md) | `operator/slow-rotation-fences-unawaited-mount` |
| [Deleting an old snapshot destroyed files that a discard had brought back](operator-snapshot-after-discard-loses-data.md) | `operator/snapshot-after-discard-loses-data` |
| [One name without an inode made a snapshot's directory unlistable](operator-snapshot-directory-with-stale-name-is-unlistable.md) | `operator/snapshot-directory-with-stale-name-is-unlistable` |
| [A snapshot mount kept its placement after a restore](operator-snapshot-mount-keeps-placement-after-restore.md) | `operator/snapshot-mount-keeps-placement-after-restore` |
| [A snapshot mount missed the moves of servers](operator-snapshot-mount-misses-moved-servers.md) | `operator/snapshot-mount-misses-moved-servers` |
| [Any user could grow a snapshot mount's memory without a limit](operator-snapshot-mount-streams-have-no-memory-limit.md) | `operator/snapshot-mount-streams-have-no-memory-limit` |
| [`status` did not show a client that could not reach one store](operator-status-misses-client-without-store.md) | `operator/status-misses-client-without-store` |
| [Stores at the documented minimum blocked deletes](operator-store-at-minimum-capacity-blocks-deletes.md) | `operator/store-at-minimum-capacity-blocks-deletes` |
| [A store of format version 2 that had missed a restore counted as a replica](operator-store-missed-restore-before-upgrade.md) |  |
| [A store that missed a restore spread wrong blocks](operator-store-missed-restore-loses-new-files.md) | `operator/store-missed-restore-loses-new-files` |
| [A store that had missed a restore under format version 2 spread wrong blocks](operator-store-missed-restore-under-version-2.md) |  |
| [The stores of a restored copy replaced the original's](operator-stores-of-restored-copy-join-original.md) | `operator/stores-of-restored-copy-join-original` |
| [Truncations on a full file system with a snapshot filled every store](operator-truncations-under-snapshot-fill-stores.md) | `operator/truncations-under-snapshot-fill-stores` |
| [A second recovery asked for no confirmation and lost a synced file](operator-two-recoveries-lose-commits.md) | `operator/two-recoveries-lose-commits` |
| [`umount` failed with `EBUSY` because the mount was using itself](operator-umount-fails-on-idle-mount.md) | `operator/umount-fails-on-idle-mount` |
| [`logmerge umount` unmounted the file system that covered the mount](operator-umount-removes-covering-mount.md) | `operator/umount-removes-covering-mount` |
| [After `umount`, the mount's process still held the mount point's directory](operator-umount-returns-before-process-exit.md) | `operator/umount-returns-before-process-exit` |
| [`umount` committed nothing if another namespace or a newer bind mount had the file system](operator-umount-skips-commit-with-other-mount.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [`umount` waited through a store outage although a bind mount remained](operator-umount-waits-despite-bind-mount.md) | `operator/umount-waits-despite-bind-mount` |
| [`logmerge umount` waited for an earlier mount's process, and then failed](operator-umount-waits-for-earlier-process.md) | `operator/umount-waits-for-earlier-process` |
| [A store on a full disk did not start after the upgrade](operator-upgrade-needs-free-store-space.md) |  |
| [A worker that ran through a restore stopped merging, or made the stores reload](operator-worker-outlives-restore.md) | `operator/worker-outlives-restore` |
| [Writes after a rollback destroyed files that were still recoverable](operator-write-after-rollback-destroys-files.md) | `operator/write-after-rollback-destroys-files` |
| [Servers on a recent disk copy lost acknowledged commits and reported health](operator-young-disk-copy-undetected.md) | `operator/young-disk-copy-undetected` |
| [An AIO, 32-bit or overlayfs read into a shared mapping was lost](pages-aio_read_into_mapping_lost.md) | `pages/aio_read_into_mapping_lost` |
| [A writeback replaced durable appends with zeros](pages-append_overwritten_with_zeros.md) | `pages/append_overwritten_with_zeros` |
| [Readers got zeros past the end while another thread's `futimens` had no CPU time](pages-delayed-futimens-exposes-zeros.md) | `pages/delayed-futimens-exposes-zeros` |
| [A thread that had lowered the size zeroed data that was appended later](pages-delayed-futimens-zeros-append.md) | `pages/delayed-futimens-zeros-append` |
| [A delayed `lseek(SEEK_END)` returned a size near 2^63](pages-delayed-lseek-returns-unbounded-size.md) | `pages/delayed-lseek-returns-unbounded-size` |
| [A mapping on a covered or detached mount raised `SIGBUS` after another node's write](pages-detached-mount-raises-sigbus.md) | `pages/detached-mount-raises-sigbus` |
| [One `O_DIRECT` read returned bytes of two versions](pages-direct-read-mixes-versions.md) |  |
| [An `fsync` of a directory succeeded although its writeback had discarded stores](pages-directory-fsync-hides-failed-writeback.md) | `pages/directory-fsync-hides-failed-writeback` |
| [Page faults in 1,000 files hung a mount after an outage](pages-faults_after_outage_hang_mount.md) | `pages/faults_after_outage_hang_mount` |
| [After a fence, SQLite in WAL mode overwrote synced transactions](pages-fence-reverts-wal-index.md) | `pages/fence-reverts-wal-index` |
| [On a full file system, `rm` failed for as long as a process stored through a mapping](pages-full-file-system-refuses-rm.md) | `pages/full-file-system-refuses-rm` |
| [A full file system reverted SQLite's WAL index, and synced transactions vanished](pages-full-file-system-reverts-wal-index.md) | `pages/full-file-system-reverts-wal-index` |
| [On a full file system, `msync` gave `EIO` and blamed a fence](pages-full-msync-reports-fence.md) | `pages/full-msync-reports-fence` |
| [On a full file system, stores through a mapping reverted under a file lock](pages-full-writeback-reverts-locked-mapping.md) | `pages/full-writeback-reverts-locked-mapping` |
| [On a full file system, `stat` waited until space was freed](pages-full_file_system_stalls_release.md) | `pages/full_file_system_stalls_release` |
| [After a writeback had failed with `ENOSPC`, a job removed its input](pages-input-removed-after-full-writeback.md) | `pages/input-removed-after-full-writeback` |
| [An `io_uring` read overwrote the mapped buffer of an earlier read](pages-io-uring-close-overwrites-old-buffer.md) | `pages/io-uring-close-overwrites-old-buffer` |
| [An `io_uring` read into a shared mapping is lost](pages-io_uring_read_into_mapping_lost.md) | `pages/io_uring_read_into_mapping_lost` |
| [At the hard backlog limit, SIGKILL does not end `msync`](pages-killed-mapper-waits-for-backlog.md) | `pages/killed-mapper-waits-for-backlog` |
| [The last page of a mapping on a covered or detached mount raises `SIGBUS`](pages-last-page-raises-sigbus.md) | `pages/last-page-raises-sigbus` |
| [A read of the last page fails once after the mount was paused](pages-last-page-read-fails-after-pause.md) | `pages/last-page-read-fails-after-pause` |
| [A late CREATE reply discarded another process's mapped stores](pages-late-create-reply-discards-mapped-stores.md) | `pages/late-create-reply-discards-mapped-stores` |
| [With many open files, the watchdog finishes after the fence](pages-late-watchdog-false-end-of-file.md) | `pages/late-watchdog-false-end-of-file` |
| [On Linux 6.18, a write raised the size after another node's truncation](pages-late-write-raises-size-on-linux-6.18.md) |  |
| [In legacy mode, `pread` and `pwrite` of one page deadlocked](pages-legacy_read_write_deadlock.md) | `pages/legacy_read_write_deadlock` |
| [In legacy mode, a stopped mount served a modified page past its lease](pages-legacy_sendfile_stale_after_stop.md) | `pages/legacy_sendfile_stale_after_stop` |
| [With `--local-posix-locks`, a full file system still reverted SQLite's WAL index](pages-local-locks-revert-wal-index.md) | `pages/local-locks-revert-wal-index` |
| [A write that a fence had discarded stayed readable](pages-lost_write_stays_cached.md) | `pages/lost_write_stays_cached` |
| [`msync` succeeded although a fence had discarded the caller's store](pages-msync_succeeds_after_lost_store.md) | `pages/msync_succeeds_after_lost_store` |
| [A cached read through a passed descriptor returned zeros past the old end](pages-passed-descriptor-reads-zeros.md) | `pages/passed-descriptor-reads-zeros` |
| [`sendfile` through a passed descriptor returned zeros past the old end](pages-passed-descriptor-sends-zeros.md) | `pages/passed-descriptor-sends-zeros` |
| [Punched bytes came back](pages-punched_data_returns.md) | `pages/punched_data_returns` |
| [A read-only SQLite connection kept a reverted WAL index in use](pages-read-only-connection-keeps-reverted-wal-index.md) | `pages/read-only-connection-keeps-reverted-wal-index` |
| [A cached read failed with `ETIMEDOUT` while a change of times waited for a rejoin](pages-read-times-out-behind-setattr.md) |  |
| [A direct read from another mount into a shared mapping was lost](pages-read_from_another_mount_into_mapping_lost.md) | `pages/read_from_another_mount_into_mapping_lost` |
| [A `read` into a shared mapping lost its data](pages-read_into_mapping_lost.md) | `pages/read_into_mapping_lost` |
| [Readahead of 3,000 changed files hung a mount](pages-readahead_of_many_files_hangs_mount.md) | `pages/readahead_of_many_files_hangs_mount` |
| [Reads and `futimens` hung after a fence during a restoration of the size](pages-reads-hang-after-fence-during-restoration.md) |  |
| [A durable rename lacked the stores that preceded it](pages-renamed_file_lacks_mapped_stores.md) | `pages/renamed_file_lacks_mapped_stores` |
| [A second read-only SQLite connection ended the guard against a reverted WAL index](pages-second-reader-ends-wal-index-guard.md) |  |
| [Readers of a mapping got `SIGBUS` after a server outage](pages-sigbus_after_server_outage.md) | `pages/sigbus_after_server_outage` |
| [SIGTERM discarded modified pages, and the mount exited with 0](pages-sigterm_drops_mapped_stores.md) | `pages/sigterm_drops_mapped_stores` |
| [On a starved host, a writeback drops a mapping's pages](pages-slow-writeback-drops-pages.md) |  |
| [A reader without CPU time delayed writers without a bound](pages-starved-reader-delays-writer.md) | `pages/starved-reader-delays-writer` |
| [A store past the end of a file became data in a hole](pages-store_past_end_becomes_data.md) | `pages/store_past_end_becomes_data` |
| [A `syncfs` that the kernel does not forward commits no store through a mapping](pages-syncfs_skips_mapped_stores.md) | `pages/syncfs_skips_mapped_stores` |
| [The TLB barrier deadlocked the mount process](pages-tlb_barrier_deadlocks_mount.md) | `pages/tlb_barrier_deadlocks_mount` |
| [A truncation after a store through a mapping could take an eighth of a lease](pages-truncation-stalls-during-release.md) |  |
| [The thread that lost a store through a mapping could remove its input](pages-unlink_succeeds_after_lost_store.md) | `pages/unlink_succeeds_after_lost_store` |
| [Open: a descriptor that has released its lock makes new writers fail](pages-unlocked-reader-fails-new-writers.md) | `pages/unlocked-reader-fails-new-writers` |
| [A thread that waited in `open(O_CREAT)` stalled calls on another file](pages-waiting-creator-stalls-other-calls.md) | `pages/waiting-creator-stalls-other-calls` |
| [A prefetch through a write-only descriptor made the mount spin](pages-write_hangs_after_fadvise.md) | `pages/write_hangs_after_fadvise` |
| [`sendfile` returned zeros after an append raced a remote truncation](pages-write_reads_as_zeros_after_truncation.md) | `pages/write_reads_as_zeros_after_truncation` |
| [In a store outage, SIGKILL does not end a write that overlaps an unanswered page read](pages-writer-is-unkillable-behind-page-read.md) | `pages/writer-is-unkillable-behind-page-read` |
| [`FALLOC_FL_ZERO_RANGE` and a cached read waited three leases](pages-zero-range-stalls-cached-read.md) | `pages/zero-range-stalls-cached-read` |
| [The append barrier stalled both nodes beside `setxattr` or a zeroed range](programs-append-barrier-stalls-with-setxattr.md) |  |
| [An append under a finite `RLIMIT_FSIZE` gets `SIGXFSZ` in an outage or after another node's change](programs-append-gets-sigxfsz.md) | `programs/append-gets-sigxfsz` |
| [`O_DIRECT` writers on two nodes stalled for 1.25 s at a time](programs-direct-writers-stall.md) | `programs/direct-writers-stall` |
| [A write through `io_uring` at the old end of a file fails with `EINTR`](programs-io-uring-write-fails-with-eintr.md) | `programs/io-uring-write-fails-with-eintr` |
| [The last process of a mount namespace waited forever for its own DESTROY](programs-killed-mount-hangs-in-namespace-exit.md) | `programs/killed-mount-hangs-in-namespace-exit` |
| [A process that was killed in `ftruncate` left its node with the old size](programs-killed-truncate-leaves-old-size.md) | `programs/killed-truncate-leaves-old-size` |
| [The library returned its retryable error after a partial write](programs-library-retryable-partial-write.md) |  |
| [A writeback overwrote a later mtime](programs-mapped-store-overwrites-mtime.md) | `programs/mapped-store-overwrites-mtime` |
| [The append barrier covered only 1,024 files in an outage](programs-outage-gives-many-appenders-sigxfsz.md) |  |
| [In a server outage, an append through overlayfs gets `SIGXFSZ`](programs-overlay-outage-gives-append-sigxfsz.md) | Removed with [its feature](../one-kind-of-mount.md) |
| [Another node's rename unmounted a job's tmpfs](programs-remote-rename-detaches-submount.md) | `programs/remote-rename-detaches-submount` |
| [Two nodes got one `fcntl` write lock that was relative to `SEEK_END`](programs-seek-end-lock-excludes-nobody.md) | `programs/seek-end-lock-excludes-nobody` |
| [Each release of a file examined every descriptor of a process under `ulimit -f`](programs-size-limit-makes-release-scan-descriptors.md) |  |
| [One fence became a series if a process under `ulimit -f` had many files open](programs-size-limit-repeats-fence.md) | `programs/size-limit-repeats-fence` |
| [`stat` and `open` took three leases if the last descriptor was closed meanwhile](programs-stat-stalls-after-last-close.md) | `programs/stat-stalls-after-last-close` |
| [`statx` without a basic field in its mask reports a size near 2^63](programs-statx-returns-unbounded-size.md) | `programs/statx-returns-unbounded-size` |
| [`fflush` failed with `EINTR` and dropped a line](programs-stdio-write-fails-with-eintr.md) | `programs/stdio-write-fails-with-eintr` |
| [The unbounded size reached the kernel's checks of `ftruncate` and `copy_file_range`](programs-unbounded-size-breaks-range-checks.md) | `programs/unbounded-size-breaks-range-checks` |
| [The orphan sweep killed a job that appended to its unlinked file](programs-unlinked-file-append-gets-sigxfsz.md) | `programs/unlinked-file-append-gets-sigxfsz` |
| [Another node's append could land inside a `writev`](programs-vectored-append-tears-lines.md) | `programs/vectored-append-tears-lines` |
| [Several large commit records together ended a term](queued-commands-end-term.md) |  |
| [`quota set --path` dropped a fenced node's move](quota-project-drops-move-of-fenced-node.md) |  |
| [Two flapping mounts suspended every client's deadline](scale-flapping-host-suspends-all-deadlines.md) | `scale/flapping-host-suspends-all-deadlines` |
| [A network outage of 15 s made half of the mounts drop calls](scale-switch-outage-loses-completed-calls.md) | `scale/switch-outage-loses-completed-calls` |
| [A write got `ENOSPC` that the leader had not given](simulation-repeated-space-refusal.md) |  |
| [A client that started before small stores were added got an early `ENOSPC`](storage-added-small-stores-cause-early-enospc.md) | `storage/added-small-stores-cause-early-enospc` |
| [One unreadable sector failed every write of a store](storage-bad-sector-at-append-offset-stops-store.md) | `storage/bad-sector-at-append-offset-stops-store` |
| [A bad sector in the emptiest zone failed every write of a store](storage-bad-sector-blocks-compaction.md) |  |
| [A worker that could not reach the stores stopped merging for library clients](storage-cut-off-worker-stops-merging.md) | `storage/cut-off-worker-stops-merging` |
| [A dead mount keeps other nodes' removed files from being freed for 18 leases](storage-dead-mount-blocks-all-orphan-deletion.md) | `storage/dead-mount-blocks-all-orphan-deletion` |
| [A write got ENOSPC although a dead mount's removed file filled the file system](storage-dead-opener-gives-enospc.md) | `storage/dead-opener-gives-enospc` |
| [One store with a hung disk keeps an emptied file system full](storage-hung-store-keeps-file-system-full.md) | `storage/hung-store-keeps-file-system-full` |
| [With large nodes, a full file system never freed space](storage-large-parent-stops-merging.md) | `storage/large-parent-stops-merging` |
| [The last unmount leaves a part of a large removed file](storage-last-unmount-keeps-large-removed-file.md) | `storage/last-unmount-keeps-large-removed-file` |
| [The last unmount leaves a removed file whose lock a dead mount has](storage-last-unmount-keeps-removed-files.md) | `storage/last-unmount-keeps-removed-files` |
| [With only library clients, nothing merged](storage-library-clients-never-merge.md) | `storage/library-clients-never-merge` |
| [A read of an often appended file searched the whole backlog](storage-lookup-reads-whole-backlog.md) | `storage/lookup-reads-whole-backlog` |
| [A cold read of any chunk but a file's first searched the backlog](storage-middle-chunk-lookup-reads-whole-backlog.md) | `storage/middle-chunk-lookup-reads-whole-backlog` |
| [Stores of the documented minimum size could not be mounted](storage-minimum-capacity-cannot-mount.md) | `storage/minimum-capacity-cannot-mount` |
| [Mapped writes past the free space stopped the cluster](storage-mmap-writeback-fills-reserves.md) | `storage/mmap-writeback-fills-reserves` |
| [A store with 9 unreadable sectors did not start, although the limit is 64](storage-nine-bad-sectors-prevent-start.md) | `storage/nine-bad-sectors-prevent-start` |
| [Punching holes filled the file system](storage-punch-hole-fills-reserves.md) | `storage/punch-hole-fills-reserves` |
| [A repaired sector made a store drop every later block of its zone](storage-repaired-sector-hides-later-blocks.md) | `storage/repaired-sector-hides-later-blocks` |
| [A store that restarted during every scrub never verified its newest blocks](storage-restarts-prevent-scrub.md) |  |
| [A small store that returned to a nearly full cluster stayed `CANNOT WRITE`](storage-returning-store-stays-full.md) | `storage/returning-store-stays-full` |
| [The scrub could not rewrite an unreadable zone header](storage-scrub-leaves-unreadable-zone-headers.md) | `storage/scrub-leaves-unreadable-zone-headers` |
| [One flipped bit in a zone header voided the zone](storage-scrub-skips-zone-headers.md) | `storage/scrub-skips-zone-headers` |
| [A store that was shrunk to its file size could never write](storage-shrunk-store-cannot-write.md) | `storage/shrunk-store-cannot-write` |
| [One slow store fills with dead blocks, so an empty file system gives `ENOSPC`](storage-slow-store-fills-file-system.md) | `storage/slow-store-fills-file-system` |
| [Adjacent small holes became data](storage-small-holes-fill-reserves.md) | `storage/small-holes-fill-reserves` |
| [With a small store and a high `dirty_limit`, a commit was retried without end](storage-small-segments-block-large-commit.md) | `storage/small-segments-block-large-commit` |
| [One segment filled a small store, and caused an early `ENOSPC`](storage-small-store-causes-early-enospc.md) | `storage/small-store-causes-early-enospc` |
| [A store panicked when its disk returned old zones](storage-stale-zone-panics-store.md) | `storage/stale-zone-panics-store` |
| [Commits that waited for the witnesses' disks got their mount fenced](storage-stalled-witness-disks-fence-mount.md) | `storage/stalled-witness-disks-fence-mount` |
| [Mounts without stores use up the sweeps, and a write gets `ENOSPC`](storage-sweepers-without-stores-give-enospc.md) | `storage/sweepers-without-stores-give-enospc` |
| [A block with a bad sector on every replica blocked its reader](storage-unreadable-block-blocks-reader.md) | `storage/unreadable-block-blocks-reader` |
| [A store never rewrote an unreadable `log-position`, and counted as healthy](storage-unreadable-log-position-blocks-commits.md) | `storage/unreadable-log-position-blocks-commits` |
| [A store that ran through a restore confirmed an abandoned block](store-confirms-abandoned-block.md) |  |
| [A store's reads queued without a bound, ahead of its writes](store-reads-queue-without-bound.md) |  |
| [Prefetches kept the kernel from sending a writeback](stress-background-queue-deadlock.md) | `stress/background-queue-deadlock` |
| [Over 512 size restorations deadlocked the mount](stress-blocking-pool-deadlock.md) | `stress/blocking-pool-deadlock` |
| [A burst of closes got a healthy mount fenced](stress-close-burst-fences-mount.md) | `stress/close-burst-fences-mount` |
| [Two directory renames cancelled each other for 45 s](stress-concurrent-directory-renames-livelock.md) | `stress/concurrent-directory-renames-livelock` |
| [Idle connections without credentials ended the servers](stress-idle-connections-end-servers.md) | `stress/idle-connections-end-servers` |
| [A report of many file locks delayed a failover](stress-lock-report-stalls-failover.md) | `stress/lock-report-stalls-failover` |
| [An idle mount held 1.5 GiB for 28 MiB of data](stress-truncated-writes-pin-buffers.md) | `stress/truncated-writes-pin-buffers` |
| [A test of mapped pages failed on a busy host](tests-periodic-writeback-unmaps-page.md) |  |
| [A scenario went on before its `SIGSTOP` had taken effect](tests-scenario-runs-ahead-of-stop.md) |  |
| [A directory's times changed after its last writer had returned](times-directory-time-changes-after-last-write.md) | `times/directory-time-changes-after-last-write` |
| [After a clock jump, all file times stayed in the future](times-file-times-stay-in-future.md) | `times/file-times-stay-in-future` |
| [Reading a mapped file changed its times](times-mapped-file-time-changes-without-store.md) | `times/mapped-file-time-changes-without-store` |
| [One host's clock moved all later file times a year ahead](times-one-hosts-clock-moves-file-times-for-good.md) | `times/one-hosts-clock-moves-file-times-for-good` |
| [One slow clock and a store's outage made a schedule delete its snapshots](times-slow-store-clock-expires-snapshots.md) | `times/slow-store-clock-expires-snapshots` |
| [Unreachable shard hosts delayed locks and fences for too long](unreachable-hosts-delay-locks.md) |  |
