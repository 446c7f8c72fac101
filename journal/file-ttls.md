# Reads without a request, and pages that outlast a change of attributes

Times are from a release build on an otherwise idle 32-core EPYC virtual machine with Linux 6.18, three runs of 1 s, through one mount of a local cluster.
"Before" is 5d7a3f18, in one run on a loaded machine.

| Call, µs | Before | Now | ext4 |
|---|---|---|---|
| A cached `pread` of 4 KiB | 15 | 0.82, 0.95, 1.11 | 0.70, 0.80, 0.83 |
| `fstat` | 12 | 0.52, 0.52, 0.64 | 0.49, 0.52, 0.48 |
| An append of 4 bytes through `O_WRONLY` | 22 | 37, 48, 61 | 1.0 |
| The same through `O_RDWR` | 70 | 41, 42, 56 | 1.0 |
| A store through a mapping, and a `pwrite` to that page | 4,600 | 1,140, 1,410, 1,640, with no change to that path | 1.0 |

## A TTL and the unbounded size

The invalidation that ends a TTL is not enough. `fuse_update_get_attr` finds the TTL valid, and `generic_fillattr` then reads `i_size` with no lock. A thread that is preempted between the
two would report the [unbounded size](kernel-file-cache.md). With a request the mount knows that thread, and with a TTL it does not. This was found in the source, and not reproduced.

| Option | Outcome |
|---|---|
| `MEMBARRIER_CMD_GLOBAL` | Unsound: that code is preemptible, and in no RCU section |
| Wait only for threads with a descriptor of the file, as for `splice` | Unsound: a `stat` by path has none, and another thread can renew the TTL after its LOOKUP |
| Wait an eighth of the lease | Every first write would take 1.25 s, and a wrong size would depend on time |
| **Scan the host, and wait for every runnable thread** | Kept, with no deadline. It happens once, since a file that has lost its lock gets no TTL for a lease |

A scan took 60 to 150 ms on a loaded host. So only eight requests with pauses under 20 ms start a TTL: neither a small file that is read once nor an idle `tail -f` makes a writer pay for it.
A closed file gets none, since the LOOKUP of each `stat` would end it.

Each of these fails one test of `posix::file_ttls` when it is left out: the scan, and the invalidation at an `open` for writing. Leaving out only the invalidation at a release fails none,
because the raise of the size invalidates the attributes too.

## A hard link on another node

A workflow engine links a reference into each task's directory. That changed the ctime, by which the next `open` recognized the pages of a closed file.

| Option | Outcome |
|---|---|
| Compare the mtime and size | Unsound: `rsync --inplace` restores the mtime |
| A new counter in the inode | It would change the size of every stored inode |
| **Keep the previous ctime in `parent_or_device`, which a regular file does not use** | Kept. 0 means the ctime, so older inodes need no migration. Files under 64 KiB omit it, so a `churn` file stays as small |

**The pages of an open file are still dropped.** A mapping sends no request, so they must be gone before another node can write, and one lock covers an inode's attributes and data.
A design that was not built: a file with a stored contents time has a second lock, which a reader's pages rely on and only a change of contents takes. But a READ would then be admitted
under that lock and wait for the first, whose holder waits for the second. Today no release waits for another node, which is what rules out wait cycles.

## Appends through `O_RDWR`

Each one raised the kernel's size before its reply: three notifications on another thread. Only a filled page or a waiting request depends on that. So while the file has had no page, the first
such request does the raise, and the next write cancels it.

## Not solved

**A store and then a `pwrite`** (target: 0.2 ms). A round has three requests of about 40 µs, a notification on another thread, and the TLB barrier. The barrier starts a thread, opens the file by its alias and has a
child process map it. It cannot be skipped: the `mmap` of a direct descriptor unmaps pages without a request. A child that keeps the file open would leave five hand-overs between threads, an
estimated 0.3 ms, and could make `umount` fail. It was not built.

**`SIGXFSZ`** for an append under `ulimit -f`, after another node's change. The second attempt, after [the append barrier](bugs/programs-append-gets-sigxfsz.md), was a finite bound that doubles. It ended on paper:

- The bound must never be below the true size, so a writer that crosses it must wait for every node that has the file open. A stopped reader then stalls it for a lease, which is what the unbounded size removed.
- The watchdog cannot know how far the file grows after a fence. Three of the four scenarios are outages.
- An offset near 2^63 identifies an append. A finite one can also be a `pwrite`, so more `io_uring` writes would fail with `EINTR`.
