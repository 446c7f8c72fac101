# POSIX behavior across mounts

Linux 7.3, debug builds, on a 32-core host with a load average of 55 to 85, so times are upper bounds. `--legacy-kernel` only leaves
features unnegotiated: no real 5.14 kernel was run.

## Writeback of mapped pages

A release used to wait a quarter of the lease for an invalidation. With two stores paused for 4 s, the late writeback overwrote another
node's write in 126 of 256 pages. The timeout existed because an invalidation could wait for a request that needed a stronger lock.

- Rejected: failing a late writeback with `EIO`. It loses data under a slow disk.
- Kept: no timeout. While a file is open `O_RDWR`, its pages are cached only under the exclusive lock, so nothing needs an upgrade.
  `ExtendRevocations` moves the deadline while writeback progresses. A remote write to a 128 MiB mapping under constant modification
  waited at most 5.8 s, and nothing was lost.

What removing the timeout exposed:

| Symptom | Cause | Change |
|---|---|---|
| Legacy mode: 16 writers and a remote `ls -l` got the writing node fenced (before: 84 s for the test) | Each WRITE during a pass caused another pass, and the writer locked the page again before the pass woke | A partial page is no fill; a WRITE of whole pages drops them itself. The test takes 12 s |
| Legacy mode: a mapping missed a `write` of its own thread | Inferred: the kernel unlocks the page before it sends WRITE, and a READ overtook it | READ waits for a received WRITE; write-only files use direct I/O; a direct write invalidates its range and patches writebacks meanwhile |
| A node that renamed directories in a loop was fenced. Wrong guess: the page cache again | Each rename renewed the expiry of the cached name | A rename copies the expiry. An overdue revocation now logs what it waits for |
| The model test hung | My range invalidation waited for a page that its own WRITE had locked, after `fcntl` added `O_APPEND` | Such an append is a write through the page cache |

Not closed: in legacy mode a READ can still overtake a WRITE that the kernel has not queued yet. It was
[reproduced and fixed later](kernel-file-size.md).

## `close` and `flock`

RELEASE is a background request, and FLUSH does not say whether it is the last close. The new test failed on the old code.

- Rejected: a grace period before `EAGAIN`. It is slow and still a race.
- Kept: the leader asks the holder to confirm a conflict. If a descriptor of that file has been closed, the holder first passes a barrier
  through its own FUSE queue. A failing attempt costs one more round trip; a successful one costs nothing.

Found by reading, then reproduced: two upgrades of a shared `flock` deadlocked, and a holder that died after the waiter had begun to wait
was not fenced after its lease.

## `getcwd`

The rounds and the early answer below were [replaced later](directory-moves.md).

`getcwd` reads dentries and sends no request, and no notification moves a dentry. Only a lookup of the new path does. Doing that before the
remote `rename` returns is impossible in general: the lookup needs this mount's rename mutex, and the renaming kernel holds its own while
it waits, so two nodes that rename at once would wait for each other.

- Rejected: polling each working directory. It would keep locks on all of them.
- Replaced: the leader forwarded renamed directories every 500 ms, as a hint. `getcwd` was wrong for that long, and indefinitely after a lost hint.
- Rejected: looking up every cached directory that has moved. Any two nodes that rename in one parent would meet the cycle above.
- Kept: the rename waits for a round of notifications. A mount that has the directory cached scans `/proc/*/cwd` and its open directories, and
  looks up the new paths. An overflowing batch, a missed round and a new stream each make it check all of them.

`__d_unalias` needs `s_vfs_rename_mutex` and the old parent's lock, and `lock_rename` holds both until the reply. So once both renames are applied, one must return before
the other node's dentry has moved. A mount with its own rename pending therefore answers when a move has taken 100 ms, and finishes afterwards. Failing one rename with `ESTALE`
and holding a cluster-wide lock through its retry could avoid that case. It was not built: it serializes the renames of shared directories, and `fchown` has no retry.

A round used to end after a tenth of the lease, which a loaded mount exceeded, and skipped a mount again while it caught up. It now waits while the mount renews its lease. Waiting
for a silent mount's fence would stop every such rename in the cluster, and its kernel would still answer `getcwd`.

That early answer used to cover changes of owners too, which need no kernel lock. They are now applied first, and always before the answer.

Only the first thread that looked up a moved directory had its failed move repeated, so other threads got `ESTALE`. A directory now counts as moving until a GETATTR shows the move.

The first version notified all clients, which by its pacing allows one thread 10 renames a second at 600 clients. Now the leader notifies only
those that have locked something in the directory's inode group, and a client announces nothing for an inode whose lock it has never released.
Such a rename costs 0 round trips, one without recipients 1, and any other 2.

`ENOENT` comes from `d_invalidate` after a failed revalidation of the old name, even if the dentry has moved meanwhile. Only `EINTR` and `ENOMEM` avoid
it, and they reach the caller. The kernel then always sends a second LOOKUP, during which the mount restores the dentry. Without that step,
`getcwd_recovers_from_lookups_that_race_a_remote_rename` never recovered. No daemon can remove the interval in between: a lookup that starts after a third node has seen the rename must
fail, `fuse_dentry_revalidate` then reports the dentry as invalid, and `getcwd` tests `d_unlinked` without a request.

A first attempt sent a thread's result through a Tokio channel after the thread had closed its descriptors, and the wake-up panicked with `EBADF`.

## `seekdir`

The documented shift in directories of over 8,192 entries was not the only one. In a directory of 600, a seek to `140` returned `150`: reading
again after a removal overwrote the names of later offsets. An offset cannot encode a position in name order, so exactness needs every returned name.
They now form an append-only log, which moves to a temporary file at 1 MiB.

That file was first in `TMPDIR`, which pipelines often point at the shared file system. A FUSE thread writes it, and would wait for its own mount.
Another thread would not help: without `O_TMPFILE`, creating the file needs a directory lock that the listing may hold. A `memfd` would be unbounded memory.
The file is now always in `/var/tmp`, and a mount point that contains that path is refused. An fstab mount runs in a systemd scope, which has no file system sandbox.
In a one-off run, 12,000 names of 250 bytes were each listed once with `/var/tmp` read-only, and limited to 64 and 1,500 KiB.

The test's remounts found another bug: `logmerge umount` returned before the mount's process had exited, so `cluster up` did not restart it and timed out.

## Losses of exited threads

`fsync` mapped the threads that had lost a change to processes after the fence, when `/proc` no longer had an exited one. The process is now recorded with
a thread's first change in each transaction, from a 250 ms cache.

## Cached sizes

`copy_file_range` and `sendfile` have the same shape: both returned 0 on an old descriptor after a remote append, from the cached size. That
was [fixed later](kernel-file-size.md).

## One-off runs

- The original pjdfstest runs 8,798 cases on a file system that it does not know, and 8,827 with `fs=EXT4` in `tests/conf`. In both runs and
  both modes only the four link counts of `rename/24.t` failed.
- 8 GiB written on one mount and verified on another, in steps of 512 MiB whose space was then deallocated: peak RSS of the writer was 163 MiB
  after 1 GiB and 170 MiB after 8 GiB, and of the reader 82 and 92 MiB (legacy mode: 171 and 107 MiB at the end).
- `fsx` 0.3.2 never unmaps after `mapread`. Runs with the weights of `fsx.toml` slowed to about 110 operations a second at 45,000 mappings
  and would have reached `vm.max_map_count`, so they were stopped, without an error, near 250,000 operations. Instead, 50 seeds of 20,000
  operations passed in each mode. One run of 1 million, with `mapread = 0.2` and fsx's default sizes, passed in the default mode; in legacy mode
  it was stopped for lack of time near 800,000, without an error.
- `rm -r` of 10,000 files that an idle node created took 41 s. A trace showed two lock requests for each inode after the first second. Not fixed.

## Hazards

The tests are in `crates/logmerge/tests/cluster/posix/`. Each runs on three mounts in both modes and ends with `fsck`.

| Hazard | Tests | Smaller than proposed |
|---|---|---|
| 36 Starvation | `deletion::listing_and_writers_progress_during_a_large_delete`, `names::repeated_renames_of_a_directory_do_not_starve_another_node` | Not timed. In a one-off run, `ls -l` took 0.36 to 0.51 s, and 0.47 to 0.85 s in legacy mode |
| 38 Unreachable files | `races::rmdir_and_a_new_name_in_the_directory_have_one_winner` | |
| 39 Stale checks, cycles | The other three in `races`, `names::directory_moved_by_another_node_can_be_moved_again` | |
| 40 Open file, orphan | `deletion::unlinked_open_file_survives_a_failover_and_is_freed_when_its_node_dies` | |
| 41 Double free | `deletion::sweeper_and_a_slow_truncation_free_each_block_once` | 16,384 blocks |
| 42 Mount deadlock | `mappings::invalidation_does_not_deadlock_with_reads_writes_faults_and_renames` | |
| 43 Appends | `contents::appends_from_several_nodes_keep_every_record` | 6 threads on 3 nodes |
| 44 Short output | `contents::open_descriptor_sees_remote_writes_and_survives_remote_unlink` | |
| 45 Missing output | `names::polled_name_is_visible_as_soon_as_it_is_created`, `pipelines::snakemake_*` | |
| 46 Atomic replace | `names::name_under_atomic_replacement_always_opens` | |
| 47 readdir | `names::listing_returns_*` | 10,000 entries |
| 48 File locks | All of `locks` | |
| 49 mtime | `attributes::derived_file_is_newer_than_its_input_despite_clock_skew` (libfaketime in one mount process), `attributes::inode_numbers_and_*` | |
| 50 Shared mmap | `mappings::mappings_on_several_nodes_lose_no_store`, `mappings::slow_writeback_*`, `programs::sqlite_with_a_write_ahead_log_*` | |
| 51 getcwd, st_ino | `names::getcwd_follows_a_rename_by_another_node`, `names::working_directory_and_*`, `attributes::inode_numbers_and_*` | |
| 52 Cromwell | `pipelines::tasks_that_hard_link_and_sync_keep_the_backlog_bounded` | Its file operations, not Cromwell itself |
