# The kernel's copy of a file past the lease

The [first watchdog](kernel-file-size.md#the-watchdog) left three things in the kernel of a stopped or cut-off mount: the size of a file that is open for
writing, modified pages, and pages behind 8,192 locked ones. The tests are `posix/lease_expiry.rs`, on Linux 7.3 at a load average of 200 to 900. The
kernel source that was read is 6.1 and 6.12. That of 5.14 and 7.3 was not available, and `--legacy-kernel` changes only the negotiated features.

## The time budget

The watchdog had the tenth of a lease that also covers clock drift. That is too little to search `/proc`, wait for writebacks, and then kill.

| Option | Outcome |
|---|---|
| The leader waits longer | Rejected: it delays every takeover of a dead client's locks |
| Flush shortly before the lease ends, and keep answering | Rejected: a mapping modifies its pages again, so fills would need a second deadline |
| **A mount's client treats its lease as a quarter shorter** | Kept: one deadline. Cached operations stall 7.5 s into an outage instead of 10 s |

The expiry used to be published every twentieth of a lease. A mount that renewed an expired lease and was stopped before the next publication would never
have been invalidated again (found in the source). The client now publishes it under its mutex. The first version lost that callback in a rejoin.

Time from the expiry until every size is raised, with the default lease. The minimum is 1.5 s, the lease ends at 2.5 s and a fence can come at 3.5 s. One run each, debug build:

| Open on the mount | Seconds | Watchdog threads |
|---|---|---|
| A mapping whose 12,000 pages were just modified | 1.51 | 148 |
| The same with 60,000, some of which the kernel had written back | 1.51 | 76 |
| 15,000 read-only files | 1.84 | 148 |
| 3,000 files with `O_RDWR \| O_APPEND`, before the limit below | 1.60 | 3,076 |

With a lease of 3 s on an overloaded host, 15,000 read-only files took longer than the margin in three of four runs, and `sendfile` gave a false end of file.
Each cost an invalidation on another thread. The watchdog now skips that for a file that has had no pages.

## The size of a writable file

These inode locks lasted until 5523b82. They served only the position of an append, and were [removed](kernel-file-cache.md).

`generic_write_checks` takes an append's offset from `i_size`, and raises `SIGXFSZ`, before any request. Both FUSE write paths call it under `i_rwsem`. So
the watchdog takes that lock before it raises the size, and the mount restores the size before it answers the lock's holder.

| Question | Rejected | Chosen |
|---|---|---|
| Which call holds the lock | `fchownat(-1, -1)` removes capabilities, so the mount would have to recognize its sender. `FUSE_NOTIFY_DELETE` releases the lock at once | `removexattr` of a `system.` name: no permission check, and no effect |
| How to reach the inode | An `O_PATH` descriptor from each `open` costs a thread and several requests, and makes `umount` busy. `open_by_handle_at` needs a capability | `/proc/PID/fd`, searched only at an expiry |

| Failure | Cause | Change |
|---|---|---|
| `SIGKILL` no longer ended a `write` or `fsync` in an outage | The wait for `i_rwsem` is uninterruptible | The mount releases the lock when no surviving process has the file open for writing |
| A queued append got `EINTR` after the previous appender was killed | The abort released the lock | That abort waits in the same way |
| With each reply delayed by 1 ms, an append got `EINTR` in one of two runs | Inferred: the mount was stopped just before an FSYNC reply | The watchdog cancels that reply too |
| Two mounts with 15,000 `O_RDWR` files each used up the host's thread ids | One thread for each file | At most 1,024, those with `O_APPEND` first |

The lock threads are `SCHED_FIFO` where that is allowed: `rwsem_try_write_lock` otherwise lets the releasing thread take the lock again.

An append can still read the unbounded size if it gets the lock before the watchdog does. It then fails with `EINTR`. After an extending buffered write or
`fallocate` no daemon can prevent that: `FUSE_I_SIZE_UNSTABLE` makes the kernel discard every smaller size until just before the unlock.

## Modified pages

`fuse_launder_folio` keeps a page valid until its WRITE is answered, and `filemap_get_pages` takes no lock on a valid page. So someone must answer.

| Option | Outcome |
|---|---|
| Fail the writeback | Rejected: a mere outage would lose data |
| Apply it without a lease | Rejected: it may need a store, credit or a commit |
| **Acknowledge it, and queue the data until the renewal** | Kept. The memory only moves from the kernel to the mount |
| The watchdog answers for a stopped mount | Rejected: it would read all other requests too, and `FUSE_NOTIFY_RESEND` would also repeat those that the mount has begun |
| Kill every mount that has not responded by the end of the margin | Replaced (015c357): in a server outage on an overloaded host it killed two running mounts |
| **`SIGCONT`, then `SIGKILL` if it is traced or frozen** | Kept. A resumed mount renews its lease, so it is not fenced and loses nothing |

Without privileges the watchdog cannot tell a modified page from one that a READ has locked. So either counts, in a file with pages and an `O_RDWR` handle.

Each locked page blocks a thread. Past the expiry the mount fails every READ of several pages, which is readahead, and `filemap_update_page` then
requests the one page that its caller needs. That relies on FUSE using folios of one page.

## Replies that a stop delays

A READ, SETATTR or LINK reply that was prepared before a stop gave the kernel an old page or size after it. They now carry the `error` field that the
watchdog invalidates, as GETATTR did. The old build passed 60 stops of the test. With each reply delayed by 1 ms it returned an old size in the second, and the new
build in none of 40.

A delayed CREATE reply was expected to give a false end of file too. That guess was wrong: a cancellation was written for it, and its test then passed without it.
Past the lease the reply has no TTL, so the permission check of `open` sends a GETATTR.

A stop within the lease did give one, after SETATTR. A raise waited for that reply only until an eighth of the lease after its preparation. That time now
starts when the reply is sent. `posix/delayed_replies.rs` stops the thread at its `writev` instruction, and has a test for each request.

## A dying mount

`coredump_wait` waits for every thread, before it reads `RLIMIT_CORE`. After `SIGABRT`, one stayed in `fuse_launder_folio` forever. A signal handler now clears the
dumpable flag. Clearing it at startup would keep the mount's user from attaching a debugger.

That thread also keeps the session's device open after a kill. One `FUSE_NOTIFY_RESEND` left it blocked once in about 30 exits. Inferred: a dying FUSE thread read the request
again. The watchdog now repeats it, and finally aborts the connection. With the resend disabled, as before Linux 6.9, the abort alone passes the three tests of a dying mount.
Once, just after the host had run out of thread ids, such a thread outlived the watchdog. So the watchdog now also waits for the exit of the last one.

## What no FUSE daemon can close

| Case | Evidence |
|---|---|
| Every process of the mount is frozen or killed | A load from a mapped page runs no kernel code. `filemap_fault`, `next_uptodate_folio` and `filemap_get_pages` read no clock and call the file system only for a missing page. `fuse_abort_conn` drops no page. A third process would only extend the list of processes |
| `lseek(SEEK_END)` is preempted after its reply | `fuse_file_llseek` reads `i_size` after `fuse_update_attributes`. Not raising it gives other readers a false end of file. No size makes the seek fail and a read proceed: `s_maxbytes` is 2^63 - 1, and reads compare signed. The raise now waits an eighth of the lease, instead of a fortieth |
