# The kernel's copy of a file's size, and pages past the lease

This design lasted until 5523b82. [Its successor](kernel-file-cache.md) has no announcements; the facts about the kernel still apply.

Linux 7.3, debug builds, on a 32-core host with a load average of 40 to 100, so rates are only indicative. The kernel source that was read is 6.12.

## The problem

Each of these was reproduced before the change. The tests are `posix/sizes.rs`, `posix/lease_expiry.rs` and `mappings::mapping_shows_a_write_*`.

| Wrong answer | Cause in the kernel | Frequency |
|---|---|---|
| `sendfile` and `copy_file_range` returned 0, and a page fault failed, after a remote append | `filemap_splice_read`, `generic_copy_file_checks` and `filemap_fault` compare with `i_size` before they call the file system | Always |
| `lseek(SEEK_END)` returned 16,014 for 3,922 | It reads `i_size` after a GETATTR, whose reply is discarded if `attr_version` rose meanwhile | Not in 500 rounds; within 10,000 |
| Old pages and sizes with the mount process stopped or killed | No request is sent | Always |
| Legacy mode: a mapping missed a `write` | `fuse_fill_write_pages` unlocks a cached page before it sends WRITE | 49 in 20,000 |

## What a daemon can do to `i_size`

- `FUSE_NOTIFY_STORE` raises it unconditionally. Wrong guess: with a length of 0. `fuse_write_update_attr` needs `written > 0`. A real byte would
  overwrite a cached page, but the size is set before the copy, so one byte at the null address raises the size and fails with `EFAULT`.
- Only replies lower it. Those to GETATTR, LOOKUP and a short READ can be discarded. Those to SETATTR and `O_TRUNC` cannot, even when they are outdated.

## Options

| Option | Outcome |
|---|---|
| Implement COPY_FILE_RANGE | Useless: the length is clamped first |
| Raise to an upper bound at each revocation | Rejected from the source. A thread that has just found its attributes or the last page valid then reads the bound, so `stat` returns 2^63 or a read returns padding. An append leaves the position at the bound |
| **Announce each new size to the nodes that read the file** | Kept. Right, since `i_size` takes only real values. But one forgotten `less` costs every append two round trips |
| Announce, and give an idle read-only node the bound | Used until 1a6a042, and [removed](#announced-truncations) for `FIONREAD`. The idle time is the grace period that the second option lacks |
| Announce to write-only descriptors too | Would fix the position after `O_APPEND`. Rejected: each append to a shared log would cost a message for each writer |

An announcement needs no commit: a size that is lost with its writer is only too large. Before a reply whose result depends on the size, the mount
compares the true size with the largest that the kernel may have, and repeats `statx` on its own mount if that is larger.

Appends of 100 bytes a second on loopback, one run of 4 s each:

| On another node the file is | Before | After |
|---|---|---|
| Closed | 19,200 | 20,000 |
| Open read-only and idle | 21,300 | 22,300 |
| Read once a second | 20,000 | 18,400 |
| Open `O_RDWR` | 21,500 | 2,000 |

Opening, reading and closing a small file sends no notification (`strace`).

## What the stress runs exposed

| Symptom | Cause | Change |
|---|---|---|
| With `futimens` on the reading node, 18 of 8,000 rounds stopped short | The client replaced an announced size by its cached one, which after an early release was its own uncommitted item | The cached size counts only under the lock |
| The same test took over 6 minutes | A refresh waited for a SETATTR caller, which waited for the page of the READ that needed the refresh | `wchan` shows that a thread waits for a page, without privileges |
| A reader that resumed after an idle period got zeros in 329 of 34,319 calls | Inferred: the thread that lowers the size waits in `truncate_pagecache` for the locked page. That page is dropped and read again after the next append, and the thread zeros the new one past the old size | A release waits for those threads, and the mount changes an open file's size before any other thread's attribute reply can. Then 0 of 67,720 |
| With `futimens` on the reading node, 35 of 3,900 reads of a growing file had zeros | The same truncation, by a SETATTR caller whose reply came before the raise | That reply waits for the raise. If it lowers the size, the release waits for its caller. |
| The mapping test failed in the default mode too | See "Races in the kernel" | Further opens keep the pages, and a change of size no longer drops them |
| Legacy mode: after a `pwrite` past the end raced a remote append, `sendfile` returned zeros in 8 of 12,056 checks | Inferred: the write zeros the cached page from a size that it read before the append | Such a write drops the pages from the smallest size since the previous write. Then 0 of 10,994 |

On mounts of an unprivileged user, with 16 files at once and in each kernel mode, these gave no wrong answer:

- 100,000 remote extensions and truncations, each checked with one of five calls while 16 threads call `fstat`; and 100,000 with `futimens` too.
- 100,000 such changes checked with `lseek` on a write-only descriptor.
- 100,000 appends, followed by `sendfile` or `read` (over a million calls).

The runs with `fstat` and with appends were repeated after the change for zeros, and 32,000 rounds of the one with `futimens`.

## Padding during a local append

A direct append invalidates the old last page only after remote readers have raised their sizes. Meanwhile a local GETATTR, LOOKUP or OPEN raised `i_size` over
that page, and `sendfile` returned its padding in 35 of 8,232 calls.

| Option | Outcome |
|---|---|
| Invalidate before waiting for remote readers | Rejected: it only shortens the race |
| Make the reply wait for the write | Rejected from the source: the write waits for a locked page, whose READ may wait for a refresh, which needs a GETATTR reply |
| **The request that has the new size drops the page first** | Kept. It cannot drop a locked page, so a short READ registers its reply, which the drop waits for, and then reads again if a running write has changed its padding |

Then 0 of 96,861 calls had zeros, and in legacy mode 0 of 151,552 calls of `read` and `sendfile`.

## Wait cycles

With truncations and appends of one file on two nodes, 4 to 9% of calls took over 1 s. Wrong guess: the timeout of `wait_for_unapplied_replies`. There were three
cycles, each ended by a timeout of an eighth or a quarter of the lease.

| A release waited for | Which waited for | Change |
|---|---|---|
| A refresh thread's guard | The exclusive lock, queued behind that release. Found in the source; its removal alone gained nothing | The guard is taken together with the lock |
| An unsent LOOKUP reply with a TTL | Its refresh, which needed the exclusive lock | Such a reply gets no TTL |
| A SETATTR caller, since a sleep within FUSE counted as its truncation | A page or inode lock in its next call, on another mount of the host | A sleep that outlasts an invalidation of the file is not its truncation |

Then none of 1,580 calls took over 1 s. About 1% of rounds still waited 0.5 s, the leader's `stall_timeout`, and some took over 2 s. Six threads on two mounts then ran
random calls, and their kernel stacks were read in each round that exceeded 0.45 s.

| Cycle | Found by | Change |
|---|---|---|
| A direct write waited for a page, whose READ waited for a refresh. Each GETATTR of the refresh dropped that write's padding, which discarded its own reply. The blocked notifications used up the 512 threads of the blocking pool, and the mount hung for good | Stacks | A repeated attempt first raises the size, after which there is no padding to drop |
| Legacy mode: an extending write had set `FUSE_I_SIZE_UNSTABLE` and waited for a page, whose READ waited for a refresh. A `read` failed with `EIO` after a whole lease | Stacks | See below |
| A release waited for a page, whose READ waited for a refresh, which a local truncation blocked with the same flag. Its lock request was queued behind the release until `stall_timeout` | Reading | A READ takes its data, and so delays a release, only once the kernel's size is not too large |
| An operation waited for its own queued request, although another grant had brought the lock during the invalidation | Reading | Such operations are resumed whenever a revocation is examined |

A refresh used to keep the lock by marking pages as cached, which made the release wait for every locked page. The client now has **retentions**, which delay a
revocation without an invalidation. A refresh takes one before it starts any thread, so its threads no longer use the table of open inodes
([the panic of seed 706](intermittent-failures.md)).

| For the extending write | Outcome |
|---|---|
| Answer the READ regardless | Rejected: the reader gets zeros up to the kernel's size |
| Fail the READ | Rejected: the kernel repeats only readahead. The error of the following synchronous READ reaches the caller |
| Lower the size by SETATTR | Impossible: the writer holds the inode's lock |
| Make a truncation wait until other nodes have lowered their sizes | Rejected [at first](#announced-truncations): they need the lock for that, whose release waits for a READ, which waits for the truncation |
| **Make the size exact, and retain the lock, before the write starts** | Kept. The write's only earlier request is the GETXATTR of `file_remove_privs`, which `FUSE_HANDLE_KILLPRIV_V2` suppresses. So legacy mode uses version 1, and pays one request for each write through the page cache. It also replaces the dropping of pages after a write past the end |

The first version ended a retention early if the reply to the caller's previous request was recorded late, and the two new tests each stalled once, at a load average of 800.
Replies are now identified by request id. That was not the only cause: a raise to a size from before the truncation could land while the flag was set. A retention now waits for
running raises and limits later ones to the current size. A new retention first waits up to 250 ms for a pending release. The third cause was a wrong guess, that every sender of that GETXATTR holds
the inode's lock. `do_truncate` sends it earlier, and so ended the retention of a running write, in two of three runs of 400 rounds. Retentions are now kept by thread, and six such runs passed.

Reading the reply to a write found a wrong answer, which `append_that_overlaps_a_remote_truncation_exposes_no_padding` reproduced in legacy mode. The kernel raises its size to
its own offset plus the length, over the padding of a page that was read after a remote truncation. That page is now dropped first, and a refresh waits for the writer.

| Timeout | Then |
|---|---|
| A refresh, a quarter of the lease | `EIO` |
| A write's wait for a refresh, 50 ms | The refresh repeats its attempt |
| A raise's wait for the reader of the last page, 50 ms | The grace period below still waits for it |
| The wait for a caller to apply a size, an eighth of the lease; a retention, half of it | Zeros are possible, if that thread had no CPU time. Waiting longer ends in a fence, which does not stop the thread either |

## The offset of an append

`generic_write_checks` sets the offset from `i_size`, and checks `RLIMIT_FSIZE`, before `fuse_direct_write_iter` sends any request. `fuse_write_out` returns only a length, and
`fuse_direct_io` adds that to the offset. So no daemon can make the position include an append that completes between that read of `i_size` and the WRITE.

| For earlier appends and a write-only descriptor | Outcome |
|---|---|
| Announce sizes to it | Possible, and rejected. With 600 nodes on one log, each append costs 1,200 messages at the leader, and one dead node stops all of them until its fence |
| **Make the size exact at `open`, after a file lock, and after each append** | Kept. A position is meaningful only if the writers exclude each other, and with a file lock it is then exact |

A size that is too large cannot be lowered by `statx` under continuous appends, since each reply restores it. A `chown` that changes nothing takes the inode's lock between two of them.

WRITE carries the descriptor's flags (`fuse_write_flags`), so `RWF_APPEND` overwrote another node's append. If a write's offset may be the kernel's size and is not the
true one, the mount now reads the call's arguments from `/proc`.

## Asynchronous writes

The tests are in `posix/appends.rs`. With `RWF_APPEND` through AIO on three nodes, 124 of 300 records were lost. A write through the page cache had no check at all.

| For a write whose offset may be an outdated size | Outcome |
|---|---|
| **Read the `iocb`s from `/proc/TID/mem`** | Kept. Without `FUSE_ASYNC_DIO` the caller is still in `io_submit` |
| Read the `io_uring` entry | Impossible: it may have been reused, and a worker does not identify it |
| Fail it if it replaces a nonzero byte (b55a5d7) | Replaced: it overwrote appended zeros |
| **Fail it if it starts before the end, after raising the size** | Kept. The error is `EINTR`, which many libraries repeat. Nodes that write disjoint ranges with unknown flags can get it too |

That still lost 57 of 300 records with `io_uring`. After any failed extending write, `fuse_direct_IO` calls `fuse_do_truncate`, whose SETATTR has the kernel's size and
the fields of an `ftruncate`. So `ENOSPC` or `EFAULT` removed other nodes' appends too. The mount now ignores that size if the sender is in `io_submit`, or is not in `ftruncate` and either
sent the last, failed WRITE or has that function on its stack. Then no record was lost. But `EFAULT` sends no WRITE, and only root can read a stack.
So an unidentified truncation that would remove data now fails like the write.

A linked `io_uring` request can run at the end of another system call. It was given that call's flags, and overwrote an append (G24). A call now counts only if its
output descriptor is that file and its stack has no `task_work_run`. Only root can read the stack, so another mount trusts no call of a process that has an `io_uring` descriptor.
The audit then closed the descriptor and kept the mapping, so since 6afebfb a mapping counts too, and its four scenarios pass. A registered ring with neither was still missed.

### One rule for ambiguous requests

That search for rings could not be complete, and the rejection covered only offsets before the end. After a remote truncation `RWF_APPEND` left a hole, a rollback restored
the old size, and an unknown `RWF_NOAPPEND` always appended. Now every request fails whose call is unknown and whose offset may be the kernel's size but is not the true one.
The kernel ignores a rollback's error, so a rollback needs no identification.

| Question | Option | Outcome |
|---|---|---|
| Which offsets may be the kernel's size? | One interval | Replaced. Its upper end never fell, and an untraceable `pwrite` got `EINTR` for a change from before its `open` |
| | **Four intervals, reduced by each request that holds the inode's lock, and at the first writable `open`** | Kept. Any other offset on an `O_APPEND` descriptor proves `RWF_NOAPPEND` |
| Does a retry succeed? | Only correct the size | Replaced: each retry races the next remote append |
| | **Also retain the exclusive lock until the next write, for 50 ms at most** | Kept |
| Can the kernel retry? | A count of 0, or `EAGAIN` | Not for a worker, whose attempt is already the blocking one. **`EAGAIN` is used for a write that is known to be inline** |
| Is the thread's call the sender? | **Yes, unless the descriptor has `O_DIRECT`** | Kept. `io_write` hands every other write of a regular file to a worker, unless the file system has `FOP_BUFFER_WASYNC`, which FUSE lacks. Read in one 6.x source, and in patches to 5.x |
| With `O_DIRECT` and no stack? | Compare the descriptor, the offset and the bytes | Not enough for `write`: afterward the file position is the kernel's size, which is the append's offset |
| | **Also require that the call has not completed** | Kept. `/proc/TID/io` counts completed calls, and the mount keeps a checksum of each thread's last WRITE. `dd` reads between equal blocks, so it gets no error |
| | Answer POLL, which precedes an inline write | Rejected: `O_NONBLOCK` skips it, and each `epoll_ctl` would cost a request |
| Is an `ftruncate` the sender? | **Its arguments match, and a GETXATTR precedes a second equal request** | Kept |

The audit's concurrent appends returned 96 of 100 bytes in legacy mode: the kernel divides a write at a page boundary, and another node appended between the parts. The caller's retention now
covers the next part.

What cannot be closed:

- `fuse_write_flags` sends the descriptor's flags. So for an untraceable caller, a plain `O_APPEND` write and `RWF_NOAPPEND` at the kernel's size are the same request. It appends.
  `io_uring` gets `EINTR` instead, also for a plain `O_APPEND` write.
- Without a stack, `/proc` shows the same registers during a call and during the task work at its end. If both have the same bytes, a call with `O_APPEND` or an explicit offset
  is trusted, since it must not fail. The offsets are equal only if that call failed, or the file was truncated to its offset meanwhile.
- The flags are read when the request is sent. A concurrent `fcntl` can hide `O_DIRECT` or `O_APPEND`.

## A truncation that waits for a dead reader

The kernel accepts no smaller size while a truncation is unanswered, and the truncation's announcement can wait for a fence. A refresh gave up after a quarter of the lease, so
`splice` failed with `EIO` (G25). That timeout now starts when the truncation or `fallocate` ends.

## A local append that has not returned

The kernel raises its size after the reply to a write, but the lock can be released before that. With a third mount stopped, so that the append waited for its announcement, another node
read the new size while a local `sendfile` stopped at the old one.

| Option | Outcome |
|---|---|
| Raise the size before each write | Rejected: three notifications for each append, also on an unshared file |
| Retain the lock until the reply | Rejected: the write waits for other nodes, and further appends would postpone the release |
| **Raise it during the release, after the pages are dropped** | Kept. Only for a file that is open for reading and was extended under that lock. Its cost was not measured |

## Announced truncations

`do_vfs_ioctl` answers `FIONREAD` with `i_size` minus the position, without calling the file system. It was stale after a remote truncation and for an idle reader. Now every size is
announced, and a reader answers after its refresh. The tests are in `posix/size_announcements.rs`. A refresh needs the lock, which gives two wait cycles:

1. Two nodes truncate at once, and each kernel has `FUSE_I_SIZE_UNSTABLE`.
2. The truncating node cannot release the lock. `fuse_set_nowrite` holds back its modified pages, and its READ requests wait for the reply with their pages locked.

| Option | Outcome |
|---|---|
| Wait after the SETATTR reply | Impossible: a truncation sends no later request |
| Lower the size without the lock | Rejected from the source: that thread zeros a page that is read after a later append. It also leaves cycle 1 |
| Stop waiting after a timeout | Rejected: a slow commit would give a stale answer |
| **In a cycle, raise the size to a bound with the true low 32 bits** | Kept. `FIONREAD` returns an `int`, and the kernel refuses no raise. For a writable file, the truncation or a thread of the mount holds the inode's lock meanwhile |

The announcing node detects cycle 2 by an invalidation that waits 20 ms for a page, and sends `ReleaseBlocked`. The client also passes each size that it reads to the mount, which limits
every raise to it. That replaced the limit during retentions, and gives the watchdog its low 32 bits.

Six random calls on three mounts, followed by `FIONREAD` on each, found these:

| Symptom | Cause | Change |
|---|---|---|
| Too large until the next request, in 2 of 1,064 rounds | The reply to a write raised the size after the refresh | That reply starts another refresh |
| `sendfile` failed with `EIO`, about once in 1,000 rounds | Stacks: after its reply, `fallocate` waits for the last page with `FUSE_I_SIZE_UNSTABLE` set | It retains the exclusive lock |
| In a separate test, each append took 1.23 s | A refresh waited for the previous writer, which waited for the inode's lock | A request under that lock confirms earlier replies. Then 57 ms |
| A round took 10 s, the `stall_timeout`, in 1 of 10 test runs | Inferred: a refresh waited for a later truncation although the size was right, or an unbounded raise came during its attempt | It waits only for the truncation that made its attempt fail, and that raise waits for the attempt |

In 3% of rounds the size was too large after all calls had returned, and right 0.3 s later. Each printed case had an append that overlapped a remote truncation.
`fuse_write_update_attr` raises `i_size` to the kernel's own offset plus the length, after the reply and with no later request. Only an unbounded size would hide that, and the next append
could take the inode's lock and read it. For the same reason, cycle 2 leaves the old size while another caller holds that lock.

| Before a truncation's announcement is answered | Outcome |
|---|---|
| Wait for running WRITE requests | Not built: an append that has read its offset may not have sent one |
| Wait for the inode's lock, whoever holds it | Not built: a `chown` or `rename` that holds it may wait for the truncating node |
| **Wait for that lock while writes send requests, and lower the size again** | Kept (`overlapping_writes.rs`). Three test runs had failed within two rounds; then 0 of 4,000 rounds did. Cycle 2 and the position after that append are not closed |

One run each on loopback, at a load average of about 100. The old binary is a release build, and the new one an optimized debug build.

| With an idle reader on another node | Before | After |
|---|---|---|
| Appends of 100 bytes a second (without a reader: 33,400 and 44,200) | 45,800 | 1,390 |
| Writing 1 GiB in calls of 128 KiB, with `fsync` (without a reader: 4.0 and 3.3 s) | 2.9 s | 7.5 s |
| `ftruncate` with two such nodes, median | 4.9 ms | 18 ms |

An exact `FIONREAD` needs a round trip to the reader for each change, so only its length could be reduced.

## The watchdog

This is the first design. [Its successor](lease-expiry.md) covers writable files and modified pages.

A stopped process cannot invalidate anything, so a second process does. It adds 1.5 MiB of anonymous memory; its RSS of 7.5 MiB is mostly the shared binary.

- `invalidate_inode_pages2_range` stops at the first page that an unanswered READ has locked, and later pages stay cached. So a blocked range is divided
  among further threads until each blocked part is one page.
- It has a cloned device. A duplicated descriptor would keep the dead process's requests alive. After that death it answers `ENOTCONN` until it has finished.
- Rejected: sending `SIGCONT`, which does nothing under a debugger, and killing the mount, which would lose uncommitted changes in a server outage.

An append takes its offset, and so the file position, from the same `i_size` that must be unbounded for readers. No reply restarts a system call: the kernel
refuses `ERESTARTSYS`.

| For a file with readers and appenders | Outcome |
|---|---|
| Keep the size once a handle has had `O_APPEND` | The first version. `fcntl` adds `O_APPEND` without a request, the flag outlived the handle, and the size was not restored after the rejoin |
| Raise it, and fail the append with `EINTR` | The second version. C stdio does not repeat the call: in a mere server outage, `echo`, `grep` and `tee -a` wrote 99, 19 and 18 of 100 lines |
| Raise it, and complete the append | The position becomes 2^63, which any `tell` that calls `lseek(SEEK_CUR)` returns. Under a finite `RLIMIT_FSIZE` the kernel raises `SIGXFSZ` before it sends a request. Both need only a server outage |
| Keep the size while a writable handle is open | The third version, 8629738. Appends wait and complete. `sendfile` and mappings can get a false end of file, but only between a fence and the rejoin, and only if another node extends the file. The position after an append that began then omits that extension. Idle readers already follow this rule |

The watchdog used to skip a file during an `lseek(SEEK_END)`, whose caller would return the unbounded size. A mount that stopped there kept the old size for the
whole outage, in 10 of 72 attempts. Now the watchdog raises it regardless, and the mount repeats the synchronization if the watchdog has run meanwhile.
With that check alone, `lseek` returned the unbounded size after 2 of about 75 stops. So the reply's `error` field is now written from the shared memory, where the
watchdog makes it invalid. The kernel refuses an outdated reply, and the mount repeats it. This costs a second write for each GETATTR with a handle, since `fuser` must reply too.
In 120 stops there was no wrong size. The kernel refused 1 reply in 90 of them, and 60 in the 30 that had a delay of 3 ms before the write.

What it cannot do:

- If it is frozen too, nothing runs. A mapped page is read with no kernel code at all, and neither `filemap_fault` nor `filemap_splice_read` reads a clock.
- A modified page is unmapped but stays cached until its writeback is answered, and `splice` reads a valid page without its lock.
- If both processes are killed while a notification waits for a page, that thread keeps the device open, and its READ is never failed. This was reproduced.
  `umount -f` ends it, and `cluster down` forces the unmount.

## Races in the kernel

The functions named in this file were read in Linux 6.12, and those of the padding race, `FIONREAD` and the append offset also in 6.1. The source of 5.14 was not available.

- **A stale TLB entry: closed.** `unmap_mapping_pages` clears page table entries first and flushes last. Meanwhile `invalidate_inode_pages2_range` on another thread finds the page unmapped, drops it
  and returns. In legacy mode, each reply with a new mtime started such a thread: 4 of 146,643 writes were missed. Wrong guess: that the default mode was safe in practice. With `mmap` of a
  file that had 32 MiB mapped, it missed 20 of 339.

  | Option | Outcome |
  |---|---|
  | Turn off `FUSE_AUTO_INVAL_DATA` | Rejected: a plain `read` past the lease would depend on the watchdog, and `mmap` would remain |
  | **Make the kernel discard a reply with a new mtime** | Kept for legacy mode. Each `read` of a file that has changed while open costs a GETATTR, but a write no longer drops all pages |
  | **Map the file after each invalidation** | Kept: 0 of 1,201. That takes `i_mmap_rwsem` exclusively, which the unmapping thread holds until its flush. A write to a mapped page rose from 1.1 to 7.3 ms, in single runs at a load average of over 150 |
  | Keep one mapping, and split it with `mprotect` | Not built. It would take microseconds, but keep the mount busy after the last `close` |

  The first barrier stalled in legacy mode: its own LOOKUP applied a new mtime and waited for a page. Its replies are now discarded too. It is skipped if the mount may not read the file.
- **Padding: bounded by an eighth of the lease, for readers that the mount knows.** `filemap_read` and `filemap_splice_read` take a reference to the last page and then read `i_size`,
  with no lock and no request. If the page is dropped and the size raised in between, they return its zeros. Not reproduced in 10,919 appends, each made while a competitor kept a
  `SCHED_IDLE` reader off its core; that kernel had `preempt=none`. The mount controls every raise but not every drop: a direct write drops the page before its WRITE, and an `mmap` sends no request.

  | Option | Outcome |
  |---|---|
  | Put the appended bytes into the cached page | Unsound: `fuse_notify_store` raises the size first, and neither it nor a mapping reaches a dropped page |
  | Evict with `POSIX_FADV_DONTNEED`, which spares a referenced page | Unsound for the same drops. A pipe or socket also keeps a harmless reference indefinitely |
  | `MEMBARRIER_CMD_GLOBAL` | Unsound: the reader has left its RCU section |
  | Wait an eighth of the lease | Sound, but each read of the last page would stop the appender for 1.25 s |
  | Probe every thread of the host | Sound, not built: this host had 4,060 threads, and even the next row was too slow |
  | Probe the readers, and list `/proc` for new processes with a descriptor | The first version (the parent of "Find inherited descriptors among a reader's children"). At a load average of 400 the search took a median of 76 ms and the wait 5 ms, and a test of 180 s took over 280 |
  | **Probe the readers and their descendants** | Kept (`page_readers.rs`). All of `/proc` is searched only when an opener exits before its handle is closed |

  A thread has passed if it is not runnable, has slept since, or has used 1 ms of CPU time after a scheduler tick. So the wait depends on no lock or node.
  Still missed is a process that has never requested the last page and got its descriptor by `SCM_RIGHTS`, `pidfd_getfd` or a double `fork`, or by any `fork` if the kernel
  lacks `CONFIG_PROC_CHILDREN` or the mount may not inspect it. None of those sends a request. From the source, a reader can also sleep with its reference, in the READ of an invalid
  page that follows the last one. A failed write through the page cache leaves such a page; a remote append waits for it, a local one does not. That was not tested.

  Appends of 100 bytes a second with a follower, in three alternating runs of 2 s each. At a load average of 300 to 400, the cost is within the noise.

  | Follower | `sendfile`, before | After | Legacy mode `read`, before | After |
  |---|---|---|---|---|
  | Remote, every 100 ms | 432 to 858 | 480 to 876 | 691 to 792 | 960 to 1,602 |
  | Remote, every 1 ms | 78 to 105 | 81 to 112 | 79 to 87 | 87 to 90 |
  | Local, every 100 ms | 796 to 1,937 | 435 to 2,007 | 236 to 1,899 | 463 to 2,097 |
  | Local, every 1 ms | 74 to 121 | 81 to 104 | 100 to 135 | 101 to 124 |

- **A truncation zeros a page that is being copied: closed.** A reader that has the old size copies from the page that `truncate_pagecache` zeros past the new one. The page is now dropped before the
  reply. A `sendfile` into a pipe shows it every time. It is the inferred cause of one failure of `append_that_overlaps_a_remote_truncation_exposes_no_padding`.
- **`O_TRUNC`** sets the size to 0 a second time, under the inode's lock and without a request. A raise is lost if it comes while the caller waits for that lock, until
  the next announcement or attribute reply. Not observed, and gone with `FUSE_ATOMIC_O_TRUNC` ([intermittent failures](intermittent-failures.md)).
