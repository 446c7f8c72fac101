# Intermittent failures of the cluster tests

Three tests had each failed once under load. Two copies of the test binary (12 and 41 threads) ran beside a simulation sweep and two
`faults run`, at a load average near 120 on 32 cores. Five passes showed four causes, three of them in the product.

## A refused open truncated the file

pjdfstest's `open::etxtbsy` opened a running program successfully. With `FUSE_ATOMIC_O_TRUNC` the mount truncates during OPEN, but for
`O_RDONLY | O_TRUNC` the kernel asks for write access only afterwards. By hand: `ETXTBSY`, a size of 0, and SIGBUS for the program. So
the test destroyed its file in every run, and noticed only if the program died before the kernel's check.

| Option | Result |
|---|---|
| Refuse in OPEN while a handle opened for execution exists | Not built. RELEASE is asynchronous, so a program that has exited could still count |
| Probe with a second open for writing | Not built. It repeats one of the kernel's late checks; a security module's is another |
| Leave the feature off | Chosen. `O_TRUNC` of an existing file costs one more request, a SETATTR. Creating a file costs the same |

That SETATTR has no handle, and a descriptor must fail if a fence discards its truncation, or it would write over the old contents. So
a truncation to 0 by path is attributed to the handle that its thread opened last, if that is of the same inode. A later `truncate(path, 0)`
looks the same, so losing it fails that descriptor too.

## `logmerge umount` waited for a process that had no reason to exit

The first guess was a descriptor inherited by another test's child. The stacks showed `umount` in `flock` and the mount's process idle.
A new mount namespace, here that of `faults run`, copies every mount, and the connection lasts until the last copy is gone. A bind mount
does the same. `umount` now waits only if inotify has reported `IN_UNMOUNT`, which the kernel sends when it shuts the file system down.
Tests that restart a mount remove the mount point in that case, which detaches the copies.

## `logmerge umount` of a mount that had just been killed

A request that is queued when the watchdog exits fails with `ECONNABORTED`. Only `ENOTCONN` was taken for a dead process.

## `EIO` from a write whose mount was killed (`faults run --seed 1023`, fbf39c7)

No mount had logged the error. The run overlapped an exhaustion of the machine's thread ids, which was the first suspect. But in the history the
`EIO` returned within 25 µs of other threads' `ECONNABORTED`, at the exit of the killed mount's watchdog. The watchdog reads the unanswered requests
in order to fail them, and its buffer had no pages yet. A page fault fails in an exiting process, and the kernel ends a request that it cannot copy with `EIO`.
The watchdog now fills the buffer first. SIGKILL can have the same effect on a request that the mount process itself is reading into a new page; that was not observed.

## SIGSTOP is asynchronous

Two fence tests found a change that should have been lost. The suspect was the commit that a path walk starts early, but in neither test
does another mount walk a path before the pause. `kill` returns before any thread has stopped: under this load, the process ran on for
11 ms at p99 and 20 ms at most (500 signals). That is enough to answer a revocation with a commit. The fixture now waits for state `T`.

## Requests that never returned (`faults run --seed 706 --fault-count 65 --rate 100`, 7b890cb)

The cluster was healthy; one mount had panicked after a fence. `read_updated_size` starts tasks until one finishes, and the others outlive
the request. One was polled after the file's last handle had been released, and `register_refresh_thread` looked up the open inode before
adding its own handle. It now adds the handle first.

The panic became a hang because `abort` starts a core dump, which waits for every thread before any descriptor is closed. One thread was
in an uninterruptible LOOKUP on the process's own mount. The panic hook now clears the dumpable flag. Other signals that dump core
(SIGSEGV, SIGQUIT, an abort without a panic) can still deadlock in this way. `size_refresh_may_outlive_the_last_descriptor` closes files during such refreshes.

## `EIO` from a killed mount

At a load average of 250, `writes_to_a_killed_mount_fail_with_a_connection_error` failed in 4 of 9 runs at 1067235. The watchdog's buffer had been mapped beforehand, but not those
of the FUSE threads. Inferred: a page fault fails in a killed process, and the kernel then ends the request that it is copying with `EIO`. Each thread now maps the first MiB at its
first request, which costs up to 4 MiB for a mount. 21 of 21 runs then passed, five of them beside the old build.

## Two failures in the whole suite

`stat_forces_the_commit_of_a_directory_and_a_walk_does_not` twice counted a commit for each of its 40 walks, and passed 19 times alone. A pause of 22 s after its warm-up reproduces that: the
walker has released its idle locks, and a first walk does start a commit. Inferred: starting the second script waited for another test's stopped mount. Both passes now run in one script.

`moved_directory_is_found_below_a_renamed_parent_during_unrelated_renames` got `ESTALE` once. Inferred: the dentry's move was given a hundredth of the lease. It now gets a quarter.

## Mount processes that outlived `umount`

Once, at 8b841c9, three mount processes kept running after `logmerge umount`, probably because another mount namespace had the file system. With the servers then stopped, only
SIGKILL ended them. A bind mount reproduces that, and showed two more defects. The tests are `shutdown.rs`.

| After SIGTERM | Cause | Change |
|---|---|---|
| With the server stopped, the process still ran after 20 s | Unregistering needs a leader, even with nothing to commit | Such a mount exits after one lease. One with changes gives up after `--shutdown-timeout` |
| It exited with `EINVAL`, although it had lost nothing | It unmounted its path again | It unmounts only if the path has its device number |
| A new mount at the same path disappeared | The same | The same |

An unmount without a signal has no timeout, since waiting loses nothing. A second signal does not shorten the wait: `timeout` sends two.

An audit then found that `logmerge umount` succeeded after a fence had discarded another process's writes, because its `fsync` reports only the losses of its own process and of the root.
Failing every `fsync` of the root for any loss would give `EIO` to programs that lost nothing. So the command reads the losses from an xattr.

## The watchdog's thread count (1a6a042)

`watchdog_locks_a_limited_number_of_files_and_prefers_those_with_an_appender` counted 1,330 threads in CI and 1,435 locally. The intended bound was 1,024 lock threads, 64 search
threads and 128 invalidations. The first guess was that slow invalidations were taken for blocked ones and split. But a watchdog with 1,220 threads had made 6,002 writes for 1,500 files,
which is no split. Tokio's blocking pool starts a thread whenever none is parked, and one that waits for a core is not. So limiting the tasks did not limit the threads.

The watchdog now has its own workers, which take ranges from a queue. Peak thread counts with 1,500 `O_RDWR` files and `--legacy-kernel`, one run each, at load averages of about 100 before and 50 after:

| The watchdog's cores | Competing loops | Blocking pool | Workers |
|---|---|---|---|
| 32 | 0 | 1,172 | 1,030 |
| 8 | 24 | 1,153 | 1,060 |
| 4 | 8 | 1,233 | 1,041 |
| 2 | 2 | 1,173 | 1,034 |

## Tests that shared a process

In one run of the suite, both calls of `fsync` in `fence_discards_the_pages_that_were_written_back_past_the_lease` succeeded. They were right: the fence's log line shows a second applied
transaction. Inferred: another test's child closed its copy of the descriptor, which wrote the pages back within the lease, and their commit waited in the stopped leader's socket.
Several tests already worked around inherited descriptors. Each test of `run_in_each_kernel_mode` or `run_as_root` now has its own process.

## An old page after the watchdog's kill

With 32 tests on 4 cores of a host at a load average of 265, `mount_under_a_debugger_is_killed_if_it_has_modified_pages` read an old byte. The watchdog had killed the mount, but failed its
writebacks only after the parent-death signal, for which the killed process needs a core. Six copies of the test ran beside 60 loops on two cores:

| Version | Failed runs |
|---|---|
| One check, at four fifths of the margin | 3 of 12 |
| Repeated checks from half of the margin on, and a niceness of -20 | 2 of 6. With autogroups, niceness has no effect across sessions |
| **Also failing requests directly after the kill** | 0 of 12 |
| Also a niceness of -20 for the autogroup | 0 of 6. No gain was measurable, so both changes of niceness were removed |

Two tests in `bench.rs` failed in that run too, because their benchmarks did too little work in a fixed time: one created 2 files a second.
`benchmark_on_several_hosts_survives_dead_clients` also failed on 32 cores, where it waited for 100 commits that never came. It now kills its hosts at most 3 s after the 20th.

## A mount that ends as it starts

Three times within six minutes of 087f716, `cluster up` failed because `mount-0` logged `unmounted` 60 to 420 ms after `mounted`, and exited with status 0. Each was the second cluster of its test,
with `--legacy-kernel`. It had received no signal. The watchdog's abort needs `/sys/fs/fuse/connections`, which was not mounted when checked.

That abort and a stray clean-up script were wrong guesses. Since 087f716 an exiting mount process found its mount by device number and mount id, and the kernel gives
both to the next mount. So it **unmounted another file system**. It now checks afterward that its own connection still exists.

## `ENOTCONN` before the end of a mount

`faults run --seed 1 --fault-count 20` reported an append that failed with `ENOTCONN` 15 ms after SIGTERM. During the invalidation of open files, only requests that need the kernel's size
failed, and others still succeeded; that cause is inferred from the code and the log. Now every new request fails then, except lookups, writebacks and closes.

## Zeros after a remote truncation

`append_that_overlaps_a_remote_truncation_exposes_no_padding` still failed after the grace period for padded pages had been added. A stress run that printed each call's result
found one case in about 23,000 rounds: the size was right, and a local append's 200 bytes were zeros. A refresh thread had lowered the size and waited for the page of a READ. That READ and
the append both resumed at the end of the refresh, which the thread outlives, so it zeroed a page that had the appended bytes. Its retention excluded only other nodes' writes.

That order is inferred, but a workload built from it got zeros in about 200 calls of `sendfile` in 3,164 rounds, in the default mode too.

| Option | Outcome |
|---|---|
| Wait for those threads when a WRITE arrives | Not built: a refresh can start while the write waits for its lock |
| Make a refresh wait for running writes | Not built: a write waits for pages, whose READ waits for the refresh |
| **Check for such threads under the client's mutex, and repeat the write after them** | Kept. 0 of 4,059 rounds, and 0 of 3,947 in legacy mode |

Wrong guess: that the grace period covered a write through the page cache. It got the same zeros, and now waits for those threads in its GETXATTR, where it has the lock. Then 0 of 3,276 rounds did.

## A round of 27 s

In the same stress run, one round's calls returned after 0.7, 1.4, 2.9, 5.6 and 11.1 s. A first guess was the leader's `stall_timeout`. But the intervals are those of the delay of a fill
during an invalidation, which doubles with each pass. It was a 5,000th of the lease, so its limit was 10.24 s in tests with a lease of 200 s. It may also explain the earlier rounds of 10 to 11 s.
The delay now starts at 2 ms at most, its value at the default lease.

## The inferred causes, tested

A model that had written none of the fixes planted each cause again, on Linux 7.3 at load averages of 200 to 500.

| Failure | Experiment | Result |
|---|---|---|
| `EIO` from a killed mount | The request buffers are not mapped | **Confirmed.** 2 of 3 runs failed, the first with `EIO`, and 0 of 3 with the mapping |
| A commit for each walk | Start `true` while a descriptor of a stopped mount is open for writing | **Confirmed.** That took until the mount resumed, 5 s, and 17 ms without the descriptor |
| `ESTALE` for a moved directory | A shorter timeout for the dentry's move | **The mechanism is confirmed.** 0.1 ms gave `ESTALE`. The original hundredth of a lease passed its one run |
| Both calls of `fsync` succeeded after a fence | Close a duplicate descriptor after the servers have stopped | **Not reproduced** in 8 runs of the test, half of them at b1c06c7, or in 3 by hand with one server. There the `close` itself failed with `EIO`. The cause is still unknown |

## `recover` gave up during a rollback

The second `recover --confirm` of `operator/rollback-with-slow-clock` once exited 1 under load. A round in which two stores answer late restarts the rollback's wait of 4.4 leases, as it must, since a leader may have served
meanwhile. The request had a fixed deadline of 11.5 leases, which three such rounds passed. Its timeout now counts from the last round of that wait, and only at the coordinator.
`rollback_completes_after_store_outages_have_restarted_its_delay` failed before the change with the same message.

## A periodic merge inside a cost test

`system_calls_stay_within_their_round_trips` began to give 5 steps for one `mkdir`, against a limit of 1, on every run. A trace showed the same single lock request as before, just after a periodic cut and its merge.
The test merged before each series to exclude that, but a forced cut does not restart the periodic timer, so the test had passed only because that cut fell into a repetition that it does not assert.
It now pauses merging during each series. Its limits are unchanged.

## Space that did not return within 120 s (850d008a)

CI refused this commit for `faults::kernel_caches_are_coherent_with_the_default_lease`, after 203 s, and its output lacked the message. The test takes 84 s, so a step near its end had used the
harness's timeout of 120 s. Of the first 86 copies to end, run 50 at a time, 5 failed, each in "all space to return", with 3 to 7 items and 6 to 217 KB left.

The first guess was that the final removal had met a file that a mount still had open, and that a sweep could be taught to delete orphans younger than the last fence. That was wrong.
A build that logged each new orphan showed that the random workload makes them, by removing files that another mount has open, and the harness kills every node about 2 s after that workload.
An orphan of the last seconds is then older than the crash. The new leader cannot know whether a silent mount has it open, and spares all orphans for 18 leases, as the manual says.
That is 27 s in the other fault tests, and 180 s in this one. With a timeout of 4 min, 1 of 30 copies took that path, and its space returned 182 s after the kill.

| Option | Outcome |
|---|---|
| Shorten the pause | No: a fenced mount would lose its removed open files, which the replay promises to keep |
| End the pause when a new process mounts the same path | No: the old process may be alive behind a lazy unmount |
| Let the last closer delete an orphan | Not built. It needs a new message, and makes the case rarer without removing it |
| **Give that step the documented bound: at least 20 leases** | Chosen. The test was wrong, since it demanded 12 leases. The other fault tests keep their 120 s, which is 80 leases |

The test had passed in every whole run that we made. A failure rate of 3 to 6% shows only in repeats, and one copy costs 0.3 cores.

## `EIO` from a killed mount, again (8d6dbcb6)

`writes_to_a_killed_mount_fail_with_a_connection_error@xfs` got `EIO` once, at a load average of about 160, and passed its other 37 runs at such loads. We wrongly took it for a rare effect of overload, and listed it as a known issue.
It then failed in a whole run on an otherwise idle machine, and there in a third of the runs of six copies at once. 850d008a failed too.

The first guess was that a thread's first request is a large write, since a thread mapped its buffer only after that. But 60 new mounts, each killed within 1 ms of four such writes, gave no `EIO`.
The second was the migration of pages, whose counter did not move during failing runs. The first guess lacked its trigger, which is inferred: after the kill, the watchdog has the kernel resend the blocked writes,
and a dying thread that has never had a request reads one. `fuser` has no hook before a thread's first read.

| Option | Outcome |
|---|---|
| Send each thread a request after the watchdog's `fork`, which write-protects the buffers | Not built: the mount is attached by then, and those requests would make an early `umount` fail |
| Do so before the attachment, with `MADV_DONTFORK` | Not built: the advice would outlive the buffer, and a library user's later `fork` would lack other allocations |
| **Collect the buffers' addresses with a barrier before the attachment, and map them after the `fork`** | Kept. 0 of 84 runs failed, alternating with 20 of 60 before. An idle mount now maps 1 MiB for each of its threads. A later `fork`, as for a restarted watchdog, write-protects them again |

## A budget that only a slow guest met (f1e02c1b)

`calls_at_depth_five_stay_within_their_request_budgets@linux-backports` counted 9.28 requests for each `mkdir` and `rmdir`, against a budget of 7. Overload was the first guess, and the opposite was true:
the test also allows 150 requests a second for expired TTLs, and this guest was faster than usual. Three slow guests passed, with 19 requests for a file's lifecycle against a budget of 15.

A trace on Linux 6.12 showed two GETATTR requests of the parent after each change, and 9 and 18 requests in all. Since 24131535, a changed directory that several threads use gets its TTL only in the second reply,
and each row of the test runs in a new thread. That commit left the budget at one, so **it had been exceeded in every such guest since, unnoticed**. The budget is now two for each change on kernels before 7.2, which is exactly the trace.
It is unchanged on later kernels. No test holds an older kernel to one request for a directory that only one thread uses.
