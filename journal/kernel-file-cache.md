# The kernel's copy of a file: an unbounded size instead of announcements

Linux 7.3; the source that was read is 6.1 and 6.12. The last commit with [the previous design](kernel-file-size.md) is the parent of d4684a3.

## The problem

| At 5523b82 | Cause |
|---|---|
| A remote `tail -f` slowed a writer 30 times, an idle descriptor 10 times, and a stopped reader stalled it for a lease | Every new size was announced to every reader, to keep `FIONREAD` exact |
| Nothing was cached, and each `mmap` dropped the file's pages | Direct I/O for every descriptor |
| One call took 262 s with `--legacy-kernel` | A wait cycle. A size refresh needed the lock while an announcement waited for it, and six timeouts existed to break such cycles |
| `cp` copied zeros for a mapped file | `lseek` and `stat` write no page back |
| `RWF_APPEND` overwrote data, and the watchdog missed a freezer | A missing kernel symbol, or another namespace's thread, counted as proof |

## Options

| Option | Outcome |
|---|---|
| Announce, and give an idle reader an upper bound (until 1a6a042) | Rejected on paper. A reader was idle after 16 announcements and 250 ms, so one that is stopped earlier still stalls the writer, and one that polls ten times a second is never idle |
| **Make the size unbounded before every release** | Kept. The wire protocol, the server's table and the client's watches are gone |
| Keep the size exact on a node that also appends | Rejected: it needs the whole protocol for a value that is not promised. The cost is a file position near 2^63 after the first append that follows a remote change |
| Keep closed files' pages under their locks | Rejected: every lock eviction would drop pages, and a release would wait for that. No descriptor can reach them, so comparing the ctime at `open` suffices |
| `FUSE_EXPLICIT_INVAL_DATA` | Rejected: a plain `read` past the lease would depend on the watchdog |

The second option had been rejected before, because a thread that has just found the last page or the attributes valid then reads the bound. The grace period for
padding, which was built later, closes that. `stat` needs no descriptor, so its grace period covers every thread of the host. That took 60 to 150 ms with 1,100 to 2,800 threads
at a load average of 140, once for each open file.

Three rules replaced most of the special cases:

- While a file is open, only the mount and the holder of the inode's kernel lock change its size. So the size is one known value, not a pair of bounds.
- Pages exist only while the size is true. So a release never waits for a READ that waits for a restoration.
- A write drops its pages before it is applied, and holds back their fills. Before, it dropped them afterward and had to patch the writebacks in between.

## Results

At 9137d00, on an idle host with Linux 6.18, one run each.

| Measurement | Time against the reference |
|---|---|
| A writer with an idle remote reader, with `tail -f`, and with `tail -s 0.01 -f`, against one alone | 1.0x, 1.0x to 1.2x, 1.7x |
| Cached sequential reads, random reads, a mapping and a Python start, against ext4 | 1.9x, 1.3x, 1.7x, 1.6x |
| Opening, reading and closing one small file, against ext4 | 12x. Each round still sends OPEN, FLUSH and RELEASE |

On a loaded host with Linux 7.3, a debug build took 4.5x for sequential reads and 2.5x for a mapping, but at most 1.3x against tmpfs. There ext4 has large folios and FUSE has not.

## The wait cycle

A release now waits only for requests that were admitted under the lock which it releases, and they wait for no other node. A restoration gives the lock up between its attempts.
That leaves no edge from a release to another node, which every cycle of the old design had.

## What the tests found

| Symptom | Cause | Change |
|---|---|---|
| Legacy mode hung in `extending_writes_and_reads_during_remote_truncations_wait_for_no_timeout` | Stacks: a write waited for its own page. Wrong guess: that the kernel keeps a page locked only if the write ends inside it. It also does if the write starts inside it | Any partly written last page counts as locked |
| After a fence, a READ waited forever | The fence invalidated a restoration whose thread was waiting for that READ's page | Further threads join the restoration |
| `stat` showed an old size, although `strace` showed the right one in every reply | Found by experiment: during a local truncation, Linux 7.3 shows its own size. The source of 6.12 does not | `stat` of an open file restores the size first. It also waits until a running resize has been applied; without that, about 1 round in 100 still failed |
| With `tail -s 0.01 -f` the writer still ran at 2% of its speed | `tail` does not sleep while the file grows, so it took the lock after every write | Time slices |
| With them, 12% | The writer saw its lock as held while the revocation waited for the commit, so its wait was not measured | A lock that is being revoked counts as lost. Then 54% |
| Two tests of covered mounts hung under load | Inferred: a release stopped waiting for a slow restoration, whose request then waited for a size that could no longer come | That request takes the lock again |
| A truncation took an eighth of a lease | It waited for a restoring thread, which waited for a writeback, which the kernel holds back during a truncation | It starts once that thread sleeps |
| After a partition from the stores, a mount spun and never rejoined (fault seed 9103) | A release repeated its round for a request that was admitted without the lock and waited for the network. No round had anything to wait for | Such requests do not count |
| A mapping missed its own thread's `pwrite`, in 8 of 46 runs of `invalidation_does_not_deadlock_with_reads_writes_faults_and_renames` under load | A write held back fills only if its pages were cached. A fault and a write that had both waited for the lock then ran together | Every write holds them back. Then 0 of 40 |
| After a stop, `sendfile` returned the padding of the last page | The size of a SETATTR reply that the watchdog had cancelled counted as applied once its retry started | It is forgotten. Then 0 of 24 runs |
| Two nodes append through `O_RDWR`, and a reader found zeros after an old end: 11 times in 80 s | The caller of a SETATTR waited under the shared lock for a READ that needed the exclusive one. The release timed out, and the caller later zeroed newer data | It takes the READ's lock. Then none in 120 s. After any timeout or outage, a READ that such a thread waits for fails |
| The same workload hung if the mount was stopped repeatedly | A dump of the state: a write waited for a READ's page, the READ for a restoration, and that for the write | The READ fails |
| An ordinary read after a fence then failed | A restoring thread counted as late until its whole restoration ended | Each thread is tracked, and probed |
| That workload hung once more in 30 pauses | Stacks: one restoring thread waited for a page, and no other ran. Inferred: an outage had voided the result of the last one | Any thread that has exited is replaced |

## Evidence from `/proc`

| Question | Before | Now |
|---|---|---|
| Is this `O_DIRECT` write the thread's current call, or `io_uring` work at its end? | The stack lacks `task_work_run`; without root, the arguments and bytes match | The stack has a function of that call. Otherwise the write fails. Such files get an unbounded size too, so only a write that overlaps the release is in doubt |
| Why does the retry succeed? | The lock was kept for 50 ms | The size is unbounded, so an append's offset identifies it |
| Is the mount frozen? | `wchan` names the freezer | After `SIGCONT`, none of its threads is runnable or wakes up |
| Has a thread in an uninterruptible sleep applied its reply? | The stack lacks `fuse_` | `wchan` or the system call shows a later wait. Otherwise the mount waits longer |
