# A shorter manual, and the details that it leaves out

Before 0.2.0 the manual was 27,700 words by `wc`, in one directory, and its pages mixed what users, operators and maintainers need. It is now split by reader.
Options that `--help` describes, and facts that several pages repeated, stand once.

The details below matter only to someone who changes that code. They are as of 0.2.0. The leaf layout went to
[leaf-encoding.md](leaf-encoding.md#the-layout-in-format-versions-1-and-2).

## Lock policy

- A name moves with its inode. A small directory moves with its few subdirectories, and a new one with its two newest entries.
- A request has a **footprint**: whether the client expects to change the name, and to use the other names beside or below it. The client counts what
  followed its earlier misses on similar names. It also expects the whole directory after a listing or a second name. Holders release the idle parts of
  the footprint. Those that conflict only with the footprint get an **optional revocation**, for which a request waits at most 150 ms.
- A directory with several writers is locked name by name, so that hundreds of clients create in it in parallel. A client that uses 16 names with a
  common prefix there gets that prefix. One that takes many files from one holder gets up to 64 names or 1,024 inodes at a time.
- A client returns a lock that it has stopped using, and the previous holder reclaims it. A client that has stopped writing instead downgrades
  1,024 inodes at a time for their readers.
- After `scan_grants` consecutive shared grants on merged keys, a client requests whole inode groups, and gets the largest region that
  nobody is writing. The first writer in such a group gets all its idle parts back at once.
- A commit starts early when another client looks up a directory with new names, so it overlaps the rest of the path walk.
- A directory that five or more log trees hold is listed without pinning its lock.
- A reader of a directory's time revokes its writers, unless two of them have an uncommitted change that is under a 50th of a lease old. The shard learns that from their requests, or by probing a few.
  The reader then gets the newest committed time. This applies only after the writer has changed about 16 times, each within two `commit_interval`s of the last.
- The sender of a forwarded append first commits its earlier operations.
- Within a shard, threads share 64 partitions by inode group, each with a mutex, and lock them in index order.
- Hosts tell the leader which clients they wait for. Only the leader stops renewals.

## Client

- A chunk is rewritten when it has 17 blocks or 65 extents, or when over half of its stored bytes are overwritten.
- The second small file of a directory that needs a store read starts the reads of the next 63.
- A lead of the file times over the leader's clock is at most a minute plus a lease, and shrinks by 1 s in 8.
- In an outage, an unmounted process with nothing to commit exits with status 0 within about two leases. Otherwise it waits, and logs the changed inodes once in each lease.

## Kernel caches

- A file's name is cached after its creation, after a second lookup, or once the file has been unchanged for a lease. That pauses while other nodes often revoke cached names.
- The kernel's copy of a size is also exact after a file lock is acquired through an `O_APPEND` descriptor, and shortly after an append.
- A mount may not trace a caller without `CAP_SYS_PTRACE`, under Yama's `ptrace_scope=1`. The kernel usually repeats a failed `O_DIRECT` write of `io_uring` by itself.
- A release's deadline is extended while its writeback progresses.
- A stopped mount blocks the watchdog with one page of a file that is open `O_RDWR`, or with about 1,000 pages of any file. Past its lease, a mount fails readahead, which the kernel repeats.
- The kernel opens a FIFO without a request, so a mount holds up to 65,536 FIFOs open from their lookup. It closes an unlinked one after a lease or two, unless it sees a descriptor in `/proc/PID/fd`.
- `stat` and `opendir` of a removed working directory still work on the node that removed it. As on ext4, `link` can fail with `ENOENT` while its source name is being replaced.
- A directory whose lock has never left its creator is renamed without a message, and one without users in one round trip.
- A rename that waits for its move lock gives up its kernel locks after 0.02 leases, and the kernel repeats it. A retry that takes half a lease can fail with `ESTALE`.

A mount prunes the directories whose locks it has released, from Linux 6.18. When it uses over 8,192 of them anyway, it drops all unused dentries, and with them the
pages of closed files, at most once in 30 leases. That needs `CAP_SYS_ADMIN`. Beyond 16,384, or once its kernel has had 131,072 directories, it counts as a user of whole inode groups.

After the removal of a name the kernel decrements its own link count, and at 0 it refuses `link`. So if other links remain, the mount makes
the kernel discard the attribute replies that overlap the removal, and first refreshes a count that may be too low. A removal request carries only a name, so the
mount remembers which inode the kernel found under it. If that is a directory that another node has moved since, the kernel is made to repeat its lookup.

A dropped page can stay in a TLB while another thread is unmapping it. So the mount then maps the file once itself, which waits for that thread.

Many updates are system calls of the mount process on its own mount. It keeps no descriptor of that mount, so `umount` succeeds. If the original path no longer leads there, it uses the
mount table, and then the working directories, descriptors and mappings in `/proc`, which is slower. A file that is mapped but has no descriptor is found only with `CAP_SYS_ADMIN`, or through a
directory in use on a lazily unmounted mount.

The kernel reports the last `close` of a file in the background, so the leader fails a non-blocking file lock request only after the
holder has processed its queued closes.

Only as many threads read requests as stay busy. Within a burst of over 64 requests, one of them polls for up to 200 µs, unless other work needs its core.

While one thread sends request after request, one FUSE thread moves to its core, so that no request wakes another core. While the scheduler
moves the caller over 60 times a second, that FUSE thread serves it from any core. Placement needs `CAP_SYS_NICE`.

## Servers and stores

- Every start of a server takes a new Raft id. Shard servers get ids from 1000 up.
- The leader sends the log to at most 16 followers and shard servers, which pass it on.
- A host is slow if for 4 s its answers or its state were 40 ms later than twice the median of the others.
- A leader of two leases hands over if for 1.6 s its round trip to a majority is 40 ms longer than twice another server's.
- Raft sends a heartbeat every 108 ms and a probe every 250 ms. Its times scale with `lease`, down to a lease of 3 to 4.5 s.
- A leader reads without a round trip for 216 ms after a heartbeat that a quorum acknowledged. That scales only above a lease of 12 s, and needs clock rates within 20%.
- A merge task is duplicated after at least a tenth of a lease, or a quarter if no attempt has completed.
- A client commits before its own changes reach a quarter of the merge reserve. A cut that the reserve forces is merged with the next regular one.
- A full or failing disk shows at its first failed write or read, and a deleted data directory at the next commit. A block that is lost on every replica delays no repair.
- A `ROLE.pem` holds the role's key, its certificate and the authority's certificate.

| Health state | Condition, in the leader's leases; for disk errors, in the store's |
|---|---|
| `DOWN` | A store has not reported for half a lease, or a server does not answer probes |
| `CANNOT WRITE` | Within the last lease, a write failed or had run for half a lease |
| `UNREACHABLE` | It has accepted no connection from the leader since its start or for two leases. No group moves to it |
| `MISSES WRITES` | For over a lease it has copied new blocks from its peers, with no gap of a lease |
| `catching up`, a store | It lacks blocks that were committed before its start or one to two leases ago, has a corrupt block, or is receiving placement groups |
| `catching up`, a server | It does not vote yet, or lacks Raft entries from half a lease to one lease ago |

| Setting | Whose value applies |
|---|---|
| `lease` | Each node's own. A client's is stored when it registers, and every leader waits for that one before it frees the client's locks |
| Those of clients, except `view_names`; `log_node_size`, `mount_worker` | Each client's own |
| Other tree sizes, `leaf_delta_edits`, `merge_window_size` | That of the worker or leader that does the work. Existing nodes keep their size until they are rewritten |
| `view_names` | That of the server that has the lock |
| `merge_interval`, `merge_task_size`, admission limits, `relay_sessions`, `relay_request_rate`, `direct_session_limit`, `rebalance_message_rate`, `raft_entry_interval`, `store_failure_timeout` | The current leader's. `status` and `top` print the limits of their own file |
| The others | Each server's or store's own |

## The fault harness

| Promise | Check |
|---|---|
| P1 | The history of each name is linearizable, and a committed change may not be lost |
| P2 | The same, across merges. Each client's sequences rise, no commit follows its fence or enters a finalized tree, and trees retire in order |
| P3 | An attempt is spliced at most once, only in its own round, never if it was abandoned, and only onto the current root |
| P4 | A log segment is freed once, after every task of its round is spliced. `fsck` finds every referenced block live and readable |
| P5 | Merging is paused under low backlog limits. A change is refused only at a limit and then has no effect, and no commit is refused. `EarlyRefusal` needs over 12% of the capacity and 24 MiB free |
| P6 | A change may be missing only if its client was fenced after it, no commit covered it, and no other client saw it |

`ENOSPC` and `EAGAIN` need a refusal by the leader, and a mount may not return `EAGAIN`. `EIO` needs a fence with a change to lose. After `ENOTCONN` the client must serve nothing and be fenced.
Clock jumps, full disks and the loss of unsynced writes are injected inside each node's process, by an option that only `faults run` passes.

## Simulation and benchmarks

These went to [simulation.md](../docs/internals/simulation.md) and [benchmark-reports.md](../docs/benchmark-reports.md).

## Runs that the manual used to cite

These ran before lock shards and the page cache. Only the first is part of the test suite.

| Check | Result |
|---|---|
| The `pjdfstest` crate 0.2.2 | 383 pass, and 14 are skipped (read-only remounts and `LINK_MAX`). `rename::updates_link_parent` fails on a directory's link count |
| The original pjdfstest (`prove -r tests`) | 8,823 of the 8,827 cases that it runs on ext4 pass. Cases 4, 5, 8 and 9 of `rename/24.t` fail on a directory's link count |
| `fsx`, 1 million operations | Passes as 50 runs of `-N 20000` in each mode, and as one run in the default mode with `mapread = 0.2` (`fsx` leaks a mapping per `mapread`) |
| `faults run`, seeds 700 to 707 with `--fault-count 65 --rate 100`, the odd ones with `--servers 5` | No violation, a clean `fsck` and no leaked block |

With the page cache, `fsx` 0.3.2 passed 100,000 operations in each kernel mode at 79fdaa0.
