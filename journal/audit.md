# Independent audit

The auditor, a model, wrote none of the system. The recorder and checker were throwaway Python scripts that share no code with `logmerge faults`.
Everything ran on real mounts of `cluster up`, on one overloaded 32-core host with Linux 7.3. The [second audit](#second-audit) gives the
state of these findings, and the [ninth](#ninth-audit) is the latest.

## Promises and checks

| Source | Promise | Check |
|---|---|---|
| P1, P6 | Visible at once. Lost only in a fence, and never after `fsync` or after another node saw it | Every read of 536 registers |
| P2 | The last change wins; deleted items stay deleted | The same. Writes come from any mount. 400 rarely changed names in 2 KiB leaves aim at leaf deltas |
| P3, P4 | A merge applies once; no early free | The same; splices form one chain and precede their retirement; `fsck --read-data` |
| P5, architecture | The hard limit and a full file system drop nothing. `ENOSPC` comes from the call, not the commit. Deletes work | Commits stop at 40 to 42 trees with a limit of 40. Files acknowledged before `ENOSPC` are read back after a leader and store kill |
| semantics | Atomic `rename`, `RENAME_EXCHANGE`, `write`, `truncate`, `O_APPEND`, `O_EXCL`; commits in order | Contents are verified; one winner per name; no lost change precedes a committed one |
| semantics | Errors only after a fence; a loss is reported | Each errno needs its cause; a successful `fsync` excuses no loss |
| architecture | Kernel caches are coherent, also with a paused daemon (I10) | Non-root `open` after remote `chmod`; directory times; seven kinds of call on a stopped mount |
| guarantees, servers | Any crash or pause; an old or empty disk of one server and one store; a server outage fences nobody | 13 kinds of fault. Health and commits must return. In the last two runs, a fence needs a kill or pause of its mount |

Not checked here: partitions, loss of unsynced writes, corruption, clock jumps, advisory locks, writable mappings, `recover`, and the
installation, drain and address procedures of operations.md. The project's own tests cover most of them.

A lock file on the local disk orders the writes of each register, so the checker needs no search. It detected each of eight mutations
of a clean history, and the first bug below in a real one.

| Commit | Configuration | Faults | Requests | Violations |
|---|---|---|---|---|
| a38940a | 10 s lease | 10 | 212,743 | 0 |
| a38940a | 4 s lease, relayed | 11 | 173,390 | 0 |
| a38940a | With writers on the inodes whose mode changes, as in all later runs | 0 | 97,082 | 1 |
| d887a0c before its rebase | 5 s lease | 9 | 134,570 | 0 |
| d887a0c before its rebase | `--legacy-kernel`, 5 servers, relayed, tiny caches | 14 | 114,005 | 0 |
| d887a0c | 10 s lease | 11 | 260,901 | 0 |
| d887a0c | 3 s lease, 5 servers, relayed, tiny caches | 26 | 242,985 | 0 |
| 4bbb544, the final build | 10 s lease | 12 | 423,812 | 0, see below |
| 4bbb544 | 3 s lease, 5 servers, relayed, tiny caches | 26 | 309,098 | 0 |
| 4bbb544 | 5 s lease, `--legacy-kernel`, partly relayed | 23 | 295,229 | 0 |
| 4bbb544 | 10 s lease, full file system | 1 | 104,357 | 0 |

The recorder aborted the first final run: its 90 s progress timeout included the 145 s full file system fault, although writes had resumed.
That fault's interval was added to the record afterward, and the final reads followed a clean restart instead of a kill. The checker reported the four
unmounts as unexplained fences. The last row repeats the fault with the timeout corrected. The slowest request of those runs took 36.7 s.

The checker was corrected twice, after the records showed a report to be false. It had rejected `ENOTCONN` in a process's first call
on a killed mount if that came over 5 s after the kill. And it had taken a restarted mount for the same client until the old one's fence.

## Findings

**A remote `chmod` was ignored by a node that was writing the inode. Fixed.** With two local writers, 142 of 263 opens of a file were
wrongly allowed or denied; below a directory with local creates, 10 of 337. `fuse_change_attributes` discards a reply if the inode's
`attr_version` rose during the request, as it does with each write and invalidation, and `fuse_permission` then uses the old mode.
`stat` reads the reply itself, so no test that compared modes could see it. The first fault runs missed it too.

| Option | Outcome |
|---|---|
| Check permissions in the daemon | Rejected: cached names skip it, and it cannot undo a wrong denial |
| Delay writes while a GETATTR is pending | Rejected: the kernel samples the version before the daemon sees the request |
| On a changed mode or owner, delay writes and repeat `statx` from the daemon until the kernel's copy is current | Chosen: 0 of 259 and 0 of 310 |

The daemon reaches the inode with `open_by_handle_at`, so a mount without `CAP_DAC_READ_SEARCH` keeps the race. A refresh gives up after
a quarter of the lease. The kernel applies SETATTR and LINK replies unconditionally, so one that is applied late could still restore an
old mode for a concurrent check; that was not reproduced. The added table lookup for each request was not timed.

The documents promised more than is true in four places, and were corrected:

- `sendfile` on an open file returned old data while its daemon was stopped past the lease. It reads cached pages without a request, as a
  mapping does. This is an exception to P1 that a stopped process cannot prevent; a separate process that invalidates pages could, and
  [now does](kernel-file-size.md).
- "Several nodes writing at once" was undefined. With two nodes creating a file in turn every 0.3 s, a third saw old directory times from
  the 18th create on, and for 3.9 s after one of them had stopped.
- `fsync` of an unrelated directory succeeded in a process whose exited thread had lost a change: `/proc` no longer names its process.
- A call on a full file system can wait three leases for `ENOSPC`.

**`lseek(SEEK_END)` returned a wrong size after a remote `truncate`. [Fixed later](kernel-file-size.md).** It happened once in 1,520 calls at 4bbb544, while
four other processes of that node called `fstat`. The inferred cause is the same discarded reply. A refresh after every change of
size would cost a thread for each `stat` of a growing file, and was not tried.

Reading the code of transfers, partial lock requests, relaying and leaf deltas found no defect.

## Changes to the fault tests

| Commit | Change | Judgment |
|---|---|---|
| 6bc2a59 | One `EIO` from a name change is accepted after a fence | Sound. It came with a product fix, needs a fence since the thread's last successful name change, and excuses no lost data. It is looser than the document: it does not check "once" or that something was lost |
| bdeefbd | The model workload accepts `ENOSPC` in every seed, as the history checker does | Too weak. Now only seeds with stores of at most 40 MiB may return it |
| bdeefbd | The stall check skips stores of at most 40 MiB | Too weak. Now it skips only seeds that returned `ENOSPC`. Seeds 0 to 499 pass with both corrections |
| bdeefbd | Freed space is first used after the orphan sweep | Sound: a dead client's open files hold space until its fence |
| bdeefbd | Seeds that move groups damage no store | Within the documented limits |
| 3015452 | Repeated equal reads are dropped | Sound: the first and last stay, and a test plants a stale read at each position |
| 3015452 | A node that starts on a full disk may exit | As documented for servers |
| 0667acf | The final removal runs 8 at a time for each directory | Less load, but only in cleanup; 244b72d tests concurrent deletes on a full file system |
| 83af557 | The writer closes before its block is corrupted; the longest common run falls from 6 to 4 leases | Sound: the assertions are unchanged, and 1% of seeds now run for 30 |
| 01a9e61 | A freed block with one silent replica is `Unavailable`, no longer `NotFound` | Sound: that replica may hold the only copy, and a reader drops its view after either error |
| `freeing_3000_trees_on_stores_that_are_95_percent_full_fails_no_admitted_commit` | Five cuts instead of one | **Weaker**: the workload changed after a failure, and the original case still stops merging ([simulation.md](simulation.md)). It needs a loss of capacity under a backlog |
| ff252a8 | A pause between cancelled `fsck` runs | Sound: the assertion is unchanged |
| 0ee4e77, 1f87d52, 691a478 | More faults, latency and checks | Stricter |

## Second reading of the audit's two corrections

The reader wrote neither the simulation nor d887a0c.

| Correction | Judgment |
|---|---|
| Only seeds with stores of at most 40 MiB may return `ENOSPC` | Sound: it only removes accepted results, and changes no random draw. Incomplete in two ways. The lock workload still accepted `ENOSPC` in every seed, which is now corrected. And half of all seeds have such stores, where any `ENOSPC` passed; the history check below now covers those, but the model and lock workloads still go by the store size |
| The stall check skips only seeds that returned `ENOSPC` | Sound and stricter. It is coarse, since one `ENOSPC` exempts every request of the seed; 500 seeds return 23 in all, so few are exempt. It could also fail a correct seed, whose request waits over two leases for space and then succeeds. None of seeds 0 to 499 does, so it was left |

## Causes of errors

`logmerge faults check` accepted `ENOSPC`, `EAGAIN` and `ENOTCONN` without a cause, and any number of `EIO`s after one fence. The leader now logs
each refusal of credit with its figures, and `history/errors.rs` matches each error with its own event. Simulation seeds 0 to 499 (23 `ENOSPC`, 48
`EAGAIN`, 16 `EIO`) passed at the first attempt. So did three runs of `faults run`, one with 48 MiB stores: 115 faults, 28 `EIO`, 8 `ENOSPC` and
155 disconnections.

| Planted bug | Seeds of 0 to 199 that fail | By |
|---|---|---|
| A commit reports one loss twice | 1 | `UnexpectedError` |
| A full backlog gives `ENOSPC` | 4 | `UnexpectedError` |
| The leader refuses at the soft limit | 5 | `EarlyRefusal` |
| A full backlog gives `ENOTCONN` | 1 | Not the history check: the thread stops, and its client closes later. So now no read of a file may follow either, which a unit test covers |

The figures of a refusal are the leader's own, and a mount that crashes looks like one that was killed; only `faults run` tells those apart.

## Second audit

Another model, which also wrote none of the system, checked the changes since f3d0925 with a new throwaway recorder and checker. Twenty processes
ran on five mounts, in private network and PID namespaces, at a load average of up to 150.

### Promises and checks

| Source | Promise | Check |
|---|---|---|
| P1, P2, P6 | Visible at once, and the last change wins. Lost only in a fence, and never after `fsync` or after another node saw it or a later change | Every read of 716 registers: replaced, new and rarely changed names, new directory trees, sizes, bytes, modes, xattrs and directory names |
| P3, P4 | A merge applies once; no early free | The same; the order of commit, splice, retire and free events; `fsck --read-data` after a final kill of all nodes |
| P5 | The hard limit and a full file system drop nothing | The backlog stops at 45 trees with a limit of 40 and five clients. Files acknowledged before `ENOSPC` survive a leader and store kill |
| semantics | `sendfile`, `splice`, `copy_file_range`, `lseek(SEEK_END)` and mappings are current, also past the lease | Each reads files that stay open on every mount; seven targeted scripts |
| semantics | `readdir`, `O_APPEND`, `O_EXCL`, `flock` and open file description locks | A listing is a read of 40 registers and 150 fixed names; each record once; one winner; one holder |
| semantics | Permissions, directory times, `getcwd`, link counts, any name and time | Targeted scripts without load; 18,000 fixed names listed under seven writers; 6,713 unusual files compared after a merge |
| guarantees | A fault costs only time; errors and fences have causes | 20 kinds of kill, pause, partition and old or empty disk. Health and progress must return after each |

Not checked: loss of unsynced writes, corruption, clock jumps, one-way partitions, `recover`, the procedures of operations.md, mounts of a user other
than root (three capabilities were dropped instead), more than nine clients, and the README's figures. Faults overlap only in pairs that start together.

The checker detected each of 13 mutations of a history. It was corrected once: it had rejected a short `splice` of whole pages during the kill of
its mount. Once F2 was documented, it counted those reads apart; it still reports all 15 of F1 in the old history.

| Commit | Configuration | Faults | Requests | Violations |
|---|---|---|---|---|
| 617848c | 3 s lease, partitions of mounts | 4 | 29,092 | 1 (F1) |
| 617848c | Defaults | 20 | 230,446 | 1 (F1), 9 (zeros) |
| 617848c | 3 s lease, 5 servers, relayed, tiny caches | 36 | 208,820 | 9 (F1), 7 (zeros) |
| 8c2d21d | 4 s lease, `--legacy-kernel`, relayed | 21 | 167,263 | 2 (F1) |
| 8c2d21d | 3 s lease, faults of mounts and the leader | 25 | 218,510 | 15 (F1) |
| 8c2d21d | Four runs: limits, relayed, only modes, only sizes | 79 | 702,379 | 0 |
| 117a527 | Three runs: defaults, relayed, faults of mounts | 88 | 798,118 | 0 |
| 7d5eb84, 8629738 | `--legacy-kernel` with one FUSE thread; faults of mounts | 49 | 357,224 | 0 |
| 7d09f0e | Two runs: relayed, `--legacy-kernel` | 69 | 575,794 | 2 (F10) |
| 7b890cb | Defaults | 25 | 323,823 | 0 |
| 7b890cb | 3 s lease, 5 servers, relayed, tiny caches | 47 | 307,572 | 0 |
| 7b890cb | 4 s lease, `--legacy-kernel`, relayed | 41 | 304,671 | 0 |
| 7b890cb | Hard backlog limit and full file system | 11 | 331,520 | 0 |
| 7b890cb | Only sizes | 57 | 421,194 | 0 |
| 7b890cb | Faults of mounts and the leader | 48 | 396,591 | 32 (F11), and 1 documented (F2) |

The zeros, in `sendfile`, `splice` and `copy_file_range` after a remote append, had already been found; they ended with 135f2ae.
At 7b890cb the targeted scripts passed too, except for F2 and F11. The slowest request took 21.2 s, in the run with the limits.

### Findings

All concern the kernel's copy of an inode. No run lost a committed change or restored a deleted one.

| | Finding | State |
|---|---|---|
| F1 | After a fence and a rejoin, `sendfile` and mappings stopped at the old size indefinitely if the file had ever had an `O_APPEND` descriptor | Fixed in b84a940 |
| F2 | The same during the outage | **Open** for a file that is open for writing, and documented. The fix in b84a940 caused F6 |
| F3 | After `fcntl(O_APPEND)`, a write past the lease left the file position near 2^63 | Fixed in 8629738 |
| F4 | With `futimens` on the reading node and appends on another, 35 of 3,900 calls of `sendfile` and `splice` returned zeros | Fixed in 21bc675 |
| F5 | On one node, `link` of an existing file failed with `ENOENT` in 21 of 54,000 calls while other links were removed | Fixed in 7d5eb84: 0 of 52,000 |
| F6 | The fix of F3 failed such appends with `EINTR`, also in a server outage. `echo`, `grep` and `tee -a` wrote 99, 19 and 18 of 100 lines | Fixed in 8629738 |
| F7 | With truncations and appends of one file on two nodes, 4 to 9% of calls took over 1 s. No promise covers this | Mostly fixed in 8934edc. Rare stalls of over 2 s remain |
| F8 | A mount that stopped during `lseek(SEEK_END)` kept that file's size past its fence: a false end of file in 10 of 72 attempts | Fixed in 8629738 and 3d4ab72 |
| F9 | In legacy mode, a write past the end that raced a remote append left zeros for `sendfile`: 4 of 4,055 rounds | Fixed in 7d09f0e |
| F10 | A local append to a file that another node had open gave zeros in 23 of 5,000 calls of `sendfile`, and in legacy mode of `read` too | Fixed in 7b890cb |
| F11 | After a descriptor of a mapped file has lost a write in a fence, writebacks with its handle fail, and the kernel may choose that handle for any page. So later stores are discarded, also those through another descriptor's mapping. `fsync` reports that, and a read-only descriptor gets one `EIO` | **Open** |

The fault runs found F1, F10 and F11. The others came from reading the code, or from scripts that aim two kinds of call at one file.

| Finding of the first audit | Present state |
|---|---|
| A remote `chmod` needs `CAP_DAC_READ_SEARCH` | Fixed: 0 wrong of 1,093 checks without it. A refresh still gives up after a quarter of the lease, as it did in outages; no wrong answer followed |
| `sendfile` with a stopped daemon | Fixed by the watchdog, within the limits in guarantees.md |
| Old directory times with two slow writers | Fixed: 0 of 40 |
| The loss of an exited thread | Fixed: `fsync` fails with `EIO` |
| `lseek(SEEK_END)` after a remote `truncate` | Fixed: no wrong result in any run |
| A wait of three leases for `ENOSPC` | Unchanged, and documented |
| The 95% test with five cuts | Fixed: the original workload is back |

### Changes to the tests

| Commit | Change | Judgment |
|---|---|---|
| 26a5e05, 97490bb | Each error needs its own cause | Stricter |
| bf3b29c | The event checker accepts the retirement of an earlier cut | Sound: the round must still be completely spliced |
| 2ca4732 | The cut precedes the commit latency test | Sound: the limit is unchanged, and a refusal by a cut is by design. That test no longer bounds its cost |
| 4d11817 | `mapping_shows_a_write_that_races_a_page_fault`, added in a63d869, reads `/proc/self/mem` instead of the mapping, in 3,000 rounds instead of 10,000 | **Weaker** than its first version, and changed after a failure. It cannot see a stale TLB entry, which guarantees.md lists as a race of the kernel |
| 081c64a, 617848c | A benchmark excuses a missing uncommitted change | Sound: only for a lost host, and a test plants such faults on a live one |
| cabd66d | The lock table test advances the time before it counts ranges | Sound: removal is now lazy, and the count must still be 0 |
| a921c09 | The test of contended directory times follows the new rule; a mount test drops its `fsync` | Stricter |
| | The `shared-directory` cost test allows 2.0 block reads per file instead of 0.2 | Looser, because its workload now lists the directory. It is no fault test |
| 8629738 | The stopped-mount test closes its appender; an append past the lease ends at position 1 instead of 3 | **Weaker** than in b84a940, which added both checks. They now match F2 and the documented position |
| 90f564c | Tests wait for `SIGSTOP` to take effect, and repeat a busy `umount` | Sound: no assertion changed. A mount that made itself briefly busy would now pass; 628 unmounts before that commit showed none |
| c20f73d | The simulation draws `scan_grants` | More coverage, but each seed now runs differently |
| | Listings in the model test; deadlines in the relay tests; `getcwd` without polling | Stricter |

After this audit, the discarded writebacks were fixed: a writeback of current pages no longer checks its handle, which the kernel picks among all mapped
ones. The audit's reproduction passes with that change. It caused G1 below.

## Third audit

A third model, which wrote no product code, used a new recorder and checker. Sixteen processes ran on four mounts, in private network and PID
namespaces, at a load average of 100 to 800. It also ran 116 targeted scenarios, each with and without `--legacy-kernel`. The lease was 3 s,
except in one history with the defaults.

### Promises and checks

| Source | Promise | Check |
|---|---|---|
| P1, P2, P6 | Visible at once, and the last change wins. Lost only in a fence, and never after `fsync` or after another node saw it or a later change | Every read and listing of contents, symlinks, bytes, mapped bytes, sizes, owners, times, xattrs, directory names, and names that are created and deleted once. One process of each mount starts each read on a new thread, so reads also begin late in an outage |
| P3, P4 | A merge applies once; no early free | The same, with cuts every 50 ms to 10 s; the order of the events; a read of everything before and after a kill of all nodes; `fsck --read-data` |
| P5 | The hard limit and a full file system drop nothing | The backlog stays within 12 trees of a limit of 40. Files acknowledged before `ENOSPC` survive a leader and store kill |
| semantics | Appends, exclusive creates, file locks, orphans, no directory cycle | Each record once and in order; one winner; one holder; unchanged content; a renamed tree keeps its nodes |
| semantics | The mounts behave as one local file system | Random file, name and range lock calls on three mounts, compared with a local file system; races on one page, size, name or permission |
| semantics | A fence reports its losses, and other descriptors keep working | 12 kinds of change with 4 kinds of report. Handles, mappings, locks and appends across 3 kinds of fence and 4 of outage |
| guarantees | A fault costs only time; errors and fences have causes | 24 kinds of kill, pause, eviction, one-way or two-way partition, and old or empty disk, up to three at once |
| operations | Clients work during every repair | Under load: add, drain, remove, activate, move and automatically replace a store; move a server; `recover`; a rolling restart; SIGTERM to a mount |

Not checked: loss of unsynced writes, corruption, clock jumps, unprivileged mounts, a real older kernel, more than four clients, and the figures.
The times of fences come from the servers' logs. The checker detected each of 17 mutations of a real history.

| Commit | Faults | Requests | Violations in the histories | Scenarios passed |
|---|---|---|---|---|
| bb8595c | 390 | 363,114 | 1 (F2), 5 (G4), 1 (G11) | 161 of 208 |
| e5f2f97, with lock partitions | 168 | 168,903 | 4 (F2), 7 (G4) | 160 of 208 |
| 9d13591, with pipelined commits | 134 | 135,671 | One run aborted | 165 of 208 |
| 015c357, with the new watchdog | 187 | 190,778 | 1 each of G11, G15 and G17 | 206 of 226 |
| 3a5a282, with prefix locks | 154 | 152,711 | 1 each of G11 and G15 | 222 of 232 |
| a02d7ab | 68 | 83,757 | 1 (G11), G19; two runs aborted | 225 of 232 |
| a3684fd | 274 | 371,215 | 0 | 223 of 232 |
| 0ef1a7e | 143 | 205,210 | 0 | 225 of 232 (G8, G9, G18, G20) |

One aborted run had no leader for 12 s after a restart of all servers, and in two a mount did not commit for 39 s. The inferred cause is
CPU starvation: all audited processes shared one scheduler autogroup. From a3684fd on, each node has its own, as with `cluster up`, and the workload's mean
delays are 30 and 40 ms instead of 4 and 20 ms. That is a change after a failure. The timeouts stayed, the request rate rose, and no later run aborted.
Another run at 015c357 was discarded, because G14 exhausted the host's thread ids.

Four expectations of the scenarios were corrected. `link` of a name that is being replaced fails with `ENOENT` on ext4 too. An idle, paused holder of an
orphan can be fenced. SIGTERM in an outage waits for the last commit. After 0ef1a7e, the scenario of G9 expects only local exclusion.

### Findings

No history lost a committed change or restored a deleted one. G1 and G6 overwrote committed data in targeted scenarios. F2 passes since 015c357.

| | Finding | State at 2afa08e, from the [fourth audit](#fourth-audit) |
|---|---|---|
| G1 | A mapping whose descriptor had lost its `flock` in a fence overwrote the next holder's data | Fixed in 015c357; not seen again |
| G2 | After a fence discarded a modified page, `rename` of the file succeeded | Fixed in 015c357; not seen again |
| G3 | That page was returned by `read` after the rejoin in legacy mode, and gave a read-only descriptor `EIO` in the default mode | Fixed in 015c357; not seen again |
| G4 | In legacy mode, an open file that was deleted during a fence gave `ESTALE` instead of `EIO` | Fixed in 015c357; not seen again |
| G5 | After a fence discarded the `rmdir` of an open or working directory, that node saw it as empty | Fixed by 6414691; not seen again |
| G6 | `RWF_APPEND` overwrote another node's append, and `RWF_NOAPPEND` appended | Fixed by 6414691 for `pwritev2`, and by 2afa08e [for AIO and plain `io_uring`](kernel-file-size.md#asynchronous-writes). **Open** for a linked request (G24), and `io_uring` leaves a hole after a remote truncation |
| G7 | After remote truncations, an appender under `RLIMIT_FSIZE` got a false `EFBIG` | Fixed by 6414691; not seen again |
| G8 | While another node keeps renaming over an empty directory, `stat`, `open`, `chmod`, `utimensat` and `setxattr` fail with `ENOENT` | Fixed in eeb0db6; its scenario passes. The fix caused G23 |
| G9 | `flock` of a directory excludes no other node | **Open**, and documented. Only local exclusion was checked |
| G10 | In an outage, SIGKILL did not end a process that held or awaited a file lock | Fixed in 3b5e2c6; not seen again |
| G11 | During local renames, a path through a directory that another node had moved gave `ESTALE` in 17 of 37 rounds | Fixed by 6414691; its scenario passes. **Open** for directory renames that race on several nodes: none in the fourth audit, but [2 of 68,991 calls](fuse-adapter.md) in its author's test |
| G12 | A mount in its own PID namespace cannot tell its callers apart, and reports no losses to most of them | Fixed in c0d0abe: such callers get `EACCES`, which a new scenario confirms |
| G13 | After two directories changed places in an outage, a lookup gave `ELOOP` | Fixed in ee4d4c2; not seen again |
| G14 | The watchdog started one thread for each writable file, and mounts panicked when no thread could start | Limited in e80e5a8. Its scenario passes, but has only 300 files |
| G15 | After SIGTERM, `lseek(SEEK_END)` returned a size near 2^63 | Fixed by 75e912e; not seen again |
| G16 | F7 in legacy mode: `sendfile` failed with `EIO`, and once the mount was fenced, without a fault | Fixed by 75e912e without a fault; its scenario passes. The same `EIO` **remains** after a fault (G25) |
| G17 | A mount was fenced when a follower, inferred to be its relay, was cut off from the leader | Changed in 6ef82fb. Not seen again; no scenario targets it |
| G18 | With 15,000 open files, or 12,000 modified pages, the watchdog finished after the fence, and `sendfile` used an old size or page | Changed in ecb403b; its eight scenarios pass. A late watchdog remains a timing assumption |
| G19 | In a server outage, the watchdog killed two mounts that only lacked CPU time | Changed in ecb403b. No mount was killed; no scenario targets it |
| G20 | In legacy mode, `truncate` of a file that was being replaced failed with `ENOENT` | Fixed in eeb0db6; its scenario passes |
| G21 | In a run with server outages, `sendfile` missed the last byte of a size that another node had read. A local append had not yet returned | [Fixed](kernel-file-size.md#a-local-append-that-has-not-returned) in b55a5d7; a new scenario passes |
| G22 | After a remote `chown` or `rename` had returned, the new owner's `fchmod` failed twice, and `..` was once the old parent. Inferred: the wait ends after a tenth of the lease | Fixed in e2cb304 for a mount that renews its lease. **Open**, documented and reproduced for a paused mount: an old `getcwd`, and `EPERM` |

### The remaining exceptions

These judge the documents at 0ef1a7e from the kernel's source.

| Exception | Can a FUSE daemon close it? | Does it break a promise under the timing assumptions? |
|---|---|---|
| A frozen or late watchdog | No. A load from a mapping runs no kernel code, and `filemap_splice_read` reads no clock. Only fencing by power-off would | No, it is an assumption. But the work grows with the open files, and the assumption gives no capacity (G18) |
| `lseek(SEEK_END)` of a thread without CPU time | Probably. `fuse_file_llseek` holds the inode's lock, which the watchdog takes only for writable files. Waiting for it would delay the raise instead | No, it is an assumption |
| Zeros past the old end, if a reader is preempted | Not fully. The reader holds a dropped page and then reads `i_size`. Storing the appended bytes in the cached page would narrow it | **Yes**, P1 and P6. No assumption bounds that preemption |
| `EINTR` or `SIGXFSZ` from an append after an outage | Not together with F2. `generic_write_checks` and the readers use one `i_size` | No. The call has no effect |
| The position after an append | Only by announcing sizes to every writer, and not for overlapping appends | No for the data. The position is an outdated size |
| `RWF_APPEND` through `io_uring` or AIO | For completed appends, by the same announcements. `fuse_write_flags` omits the flag, so not for overlapping ones | **Yes**, P1: it overwrites committed data without a fault |
| `FIONREAD`, `AT_STATX_DONT_SYNC` | Only by announcing truncations too | P6 for `FIONREAD`. The flag asks for a cached answer |
| `getcwd`, `..` and ownership on an unresponsive mount | Within the lease, by waiting longer. Not past it, nor for holders that it cannot see | **Yes**, P6 (G22) |
| Stores while a descriptor that lost its lock is open | No. A writeback does not identify the mapping | No. The writeback fails |
| Locks on directories, FIFOs, sockets, `inotify` | No. They send no request; `fuse_dir_operations` has no lock method | No |
| Callers outside the mount's PID namespace | It cannot identify them, since their requests have pid 0. It could refuse them | P6 for `getcwd` and `ENOENT`, and losses go unreported |
| `ENOENT` for a directory that is being replaced; `O_PATH` descriptors | Yes, by keeping a removed inode until FORGET | The atomicity of `rename` (G8) |
| Directory times under several writers | Yes, with a revocation of each writer | No. P6 excludes it |

### Changes to the tests

These are the changed tests from bb8595c to 0ef1a7e. Added tests are not listed.

| Commit | Change | Judgment |
|---|---|---|
| 8ce6ddd | The lock model has more clients, transfers and threads | Stricter |
| 4dfc9be | The threaded model gets delays, and 10,000 steps in 200 seeds instead of 50,000 in 100 | **Weaker** in two ways: it did not assert that a transfer was checked, and voluntary releases were only whole groups. Both were restored afterward |
| 015c357 | The test of a fenced mount's losses stops it after a server outage | Sound: the watchdog now continues a stopped mount with modified pages. The assertions are unchanged |
| 015c357 | The stopped-mount test keeps its appender; an append past the lease ends at position 3 | Stricter: it undoes 8629738 |
| By 6414691 | The race of a write and a page fault loads from the mapping, in 10,000 rounds | Stricter: it undoes 4d11817 |
| fbf39c7 | The simulation draws connection resets and saturated clients | More coverage, but each seed now runs differently |
| 0ef1a7e | Above 400 trees, the final merge needs a splice every 30 leases, instead of finishing in 30 | **Looser** in time for those seeds, and changed after a failure. It still detects a stall, and no check of contents changed |
| | Limits of bytes and messages; the handoff test counts all messages instead of lock requests | Stricter or equal |

## Fourth audit

A fourth model, which wrote no product code, ran the third audit's tools once, unchanged, on 2afa08e, at a load average of 50 to 135. **The audit failed.**
One history had a violation (G25), and added scenarios found a loss of committed data (G24) and a stale read (G23).

| Profile | Seed | Faults | Requests | Violations |
|---|---|---|---|---|
| Defaults | 493266 | 36 | 77,900 | 0 |
| Short lease | 556102 | 66 | 81,821 | 1 (G25) |
| Relayed | 130857 | 62 | 69,375 | 0 |
| `--legacy-kernel` | 798997 | 71 | 75,826 | 0 |
| Repairs | 227911 | 31 | 85,711 | 0 |
| Cuts | 370675 | 61 | 73,118 | 0 |
| For the checker's 17 mutations, all detected | 955172 | 6 | 8,635 | 0 |

No history lost a committed change or restored a deleted one. All 232 existing scenarios passed.

### Added scenarios

The tools cover the third audit's table of promises. They had no scenario for asynchronous writes or for the latest fixes. Each added scenario ran once in each kernel
mode. They expect the result of a local file system, so a documented difference fails too.

| Scenario | Passed | Failures |
|---|---|---|
| `RWF_APPEND` of 5 bytes to 3 MiB after a remote append: `pwritev2`, AIO, `io_uring`, linked `io_uring` | 8 of 8 | |
| The same with `O_DIRECT` and 5 bytes | 6 of 8 | G24 |
| Concurrent `RWF_APPEND` on three nodes | 5 of 6 | Short counts from `io_uring` in legacy mode. No defect: in a diagnostic run, the stored bytes equaled the acknowledged bytes |
| `RWF_APPEND` after a remote truncation | 4 of 6 | `io_uring` leaves a hole, as documented |
| Attributes of a removed working directory | 0 of 2 | G23 |
| `fchmod` and `getcwd` after a remote `chown` and `rename`, with paused stores or a paused mount | 2 of 4 | G22, as documented |
| `FIONREAD` after a remote truncation | 0 of 2 | The old size, as documented |
| G12 and G21 | 4 of 4 | |
| The calls of G25 | 0 of 2 | G25 |

Not checked: the third audit's omissions, the table of limits in semantics.md, `syncfs`, 32-bit callers, a frozen watchdog, and the library.

### Findings

All three occur in both kernel modes, within the fault model and the timing assumptions.

| | Finding | Cause | State at 2afa08e |
|---|---|---|---|
| G23 | A thread got `ESTALE` and then entered a directory. Another node changed the directory's mode and an xattr, and removed it. The thread then read the old values, although it had already read the new xattr | The snapshot of eeb0db6 also answers calls that start after the removal. semantics.md allows that only during a call | **Open** |
| G24 | An `io_uring` write with `RWF_APPEND` and `O_DIRECT` succeeded and **overwrote another node's committed append**, without a fault. It was linked after the poll of a pipe, to which its thread then wrote | The kernel stack shows it running as task work at the end of that `write`, whose flags the mount takes from `/proc` | **Open** |
| G25 | Three nodes have a file open for reading, and one dies. Before its fence, the second extends the file and the third shrinks it. `splice` on the third fails with `EIO` | `refresh_size` times out after a quarter of the lease. Inferred: the kernel discards every size while the local truncation waits for the dead node | **Open** |

### Changes to the tests

From bc99ad7 to 2afa08e, no existing test lost an assertion or had a limit, workload or seed relaxed.

| Commit | Change | Judgment |
|---|---|---|
| 93896c6 | The `shared-directory` cost test limits `lock_release_steps` | Stricter |
| 2afa08e | The append test of b55a5d7 expects `EINTR` before a write with unknown flags replaces zeros | Sound: it follows the new rule, and now requires that appended zeros survive |
| ecb403b | The count of the watchdog's threads moved to a function | Equal. The commit adds no test for G19 |
| Before 0ef1a7e, not listed above | Three tests of modified pages repeat one store after the fault begins | Sound, though changed after a failure: it restores their precondition, and the assertions are unchanged |

## Fifth audit

A fifth model, which wrote no product code, ran the same tools once, unchanged, on 1067235, at a load average of 85 to 355. **The histories and the 232 existing
scenarios passed, but the audit failed on added scenarios.** G24 can still overwrite committed data on a mount that cannot read kernel stacks, and G23 remains for descriptors.

| Profile | Seed | Faults | Requests | Violations |
|---|---|---|---|---|
| Defaults | 724256 | 31 | 77,624 | 0 |
| Short lease | 731332 | 73 | 83,522 | 0 |
| Relayed | 193882 | 69 | 75,748 | 0 |
| `--legacy-kernel` | 625602 | 71 | 81,967 | 0 |
| Repairs | 227556 | 31 | 92,658 | 0 |
| Cuts | 395916 | 73 | 76,035 | 0 |
| For the checker's 17 mutations, all detected | 708894 | 7 | 11,336 | 0 |

### Added scenarios

Each ran once in each kernel mode. For "unreadable stacks", the mounts ran as root without `CAP_SYS_ADMIN`. An ordinary user's mount takes the same branch, but was not run.

| Scenario | Passed | Failures |
|---|---|---|
| The fourth audit's scenarios, except that of G12 | 33 of 40 | As before: the hole (2), `FIONREAD` (2), G22 (2), and short counts from `io_uring` in legacy mode (1). Those of G23, G24 and G25 pass |
| Its `O_DIRECT` scenarios, with unreadable stacks | 8 of 8 | |
| New: G24 at the end of `io_submit`, with the ring's descriptor open or closed | 4 of 4 | |
| The same with unreadable stacks | 2 of 4 | G24, with the descriptor closed |
| New: G23 through `..`, an `O_PATH` descriptor and an `O_RDONLY` descriptor | 2 of 6 | G23, through both descriptors |
| Both descriptors, without the earlier `ESTALE` | 2 of 4 | G23, through `O_RDONLY` |

Not checked: the fourth audit's omissions, which include the library. The two commits of fixes add three tests and change none.

### Findings

Every open case is in a mount's kernel interface. None is caused by merging, the servers, the stores or the library, although G24 and the hole store wrong contents.

| | State at 1067235 |
|---|---|
| G23 | Fixed in d66d4c6 for a working directory. **Open**, and documented, for a descriptor: `fstat` returned the new mode, and after the removal the old one. An `O_RDONLY` descriptor needs no earlier `ESTALE` |
| G24 | Fixed in d66d4c6 where the mount can read kernel stacks, and in 1067235 for a process that has a ring's descriptor. **Open** otherwise: a mapping keeps the ring alive after `close`, `may_run_task_work` finds no descriptor, and the write **overwrites a committed append** |
| G25, and the rest of G16 | Fixed in d66d4c6; its scenario passes |
| G6 (the hole), G22 | **Open**, documented and reproduced |
| G9, G11 | **Open** and documented. No run showed G11, and none tests G9 across nodes |
| The others | As at 2afa08e; not seen again |

## Sixth audit

A sixth model, which wrote no product code, checked 1a6a042 for what the earlier audits had omitted. Its labels and judgments are model-made. **The audit failed.**
No committed change was lost and no deleted one returned, but it found a stale read (G28) and two losses of uncommitted changes (G26, G33).

| History | Seed | Faults | Requests | Violations |
|---|---|---|---|---|
| An ordinary user's mounts (`fusermount3`), with frequent Raft snapshots | 679694 | 52 | 61,655 | 0 |
| An ordinary user's mounts, `--legacy-kernel` | 117797 | 35 | 51,506 | 0 |
| Two library clients and two mounts | 95644 | 32 | 41,307 | 0 |
| Outages of 4 to 5 leases, corrupt store and server files, `fsck` under load | 844908 | 16 | 36,435 | 20 (G33) |

The 214 earlier scenario runs that need no privilege pass on an ordinary user's mounts. The 45 new scenarios, most with several variants, cover:

- The tables of limits and durability, SQLite, running programs, containers, signals, resource limits, and the return of space.
- Cancelled library calls, and the library's reports of losses.
- Damaged, swapped, reformatted, full, failing and hung disks; `recover`; interrupted drains; clock jumps; unwritable logs; metrics; leaks.

The checker detected all 17 mutations of the library's history. Each new scenario fails when its results are falsified, though one first needed another mutation, and one
runs only as an ordinary user. Four expectations were corrected after failures:

- An idle dead client stays registered for 18 leases, as documented.
- A write at the position 2^63 - 1 gives `EINVAL` on tmpfs too. An append from another position gives `EFBIG`.
- The injected read errors miss the store's page cache, so the variant that needed them was removed.
- The `syncfs` variants are off unless the kernel forwards the call (G32).

Not checked: a forwarded `syncfs`, the limits of links and open files, 32-bit callers, a frozen watchdog, disk read errors, the package and its units, election
times, and more than four clients. Unsynced writes were never dropped, but a commit does wait while `fdatasync` hangs on two servers or two stores.

### Findings

All are open at 1a6a042.

| | Finding | Cause |
|---|---|---|
| G26 | `logmerge umount` and the mount process exit 0 after a fence has discarded writes, even if the fence interrupts that `umount` | Its `fsync` reports only its own process's losses |
| G27 | `status` is healthy while a store's disk is full (1,015 blocks missing), fails or hangs, while a server's disk hangs, and while all stores are full and writes do not complete | `caught_up` only covers the time until the node came up |
| G28 | A rolling restart lowers `lease`. The new leader fences a cut-off mount, which then **reads old data after a remote `fsync`**. And a mount with a lease of 20 s, against the servers' 3 s, mounts and then hangs without a log line | A leader assumes that its predecessor had the same lease. Inferred for the hang: the mount's margin exceeds the granted lease |
| G29 | After a rename of the mount point's parent and an outage, an open file gives `ENOTCONN` and `SIGBUS` | The mount reaches itself by its original path |
| G30 | The library's `read_dir` gives `ENOENT` while another node replaces the directory by `rename` | Inferred: it resolves and lists in two operations |
| G31 | A name of 256 `@` in the root is a directory, instead of giving `ENAMETOOLONG` | Every caller finds the alias directory's dentry |
| G32 | `syncfs` and `sync -f` return 0 and commit nothing, even for root on Linux 7.3. semantics.md is correct, but gives only a protocol version | This kernel has FUSE protocol 7.46 |
| G33 | An outage of two stores for over two leases **fences healthy clients**. With no fault of a client, one history had 20 fences, 85 lost writes and 73 `EIO`. semantics.md says that calls wait | A revocation becomes overdue although no client can commit |

## Seventh audit

A seventh model, which wrote no product code, read the server, store, admin and client code for weak points, and tried them on real processes at f5f4d0d: root's mounts in the
default kernel mode, a 3 s lease, one loaded host. Its labels and judgments are model-made. **The audit failed**, in 24 of 80 runs of 35 scenarios.
It found lost commits (G34), a commit with one replica (G35), and two defects that need load but no fault (G43, G44). It found no stale read and no resurrected file.

These passed:

- Ten mounts under load through outages of all servers for 20 leases, power losses that drop unsynced writes, and a node in a crash loop. Relays were tried too.
- Concurrent drains with `fsck`, returning stores, a change of every address or of every host name's address, a rack outage, and stores that start without their disks.
- A full file system with a failed store, mixed tree settings, an `fdatasync` of 0.7 s on every server, an interrupted removal of 6,000 files, and 100 remounts without a leak.
- A low descriptor limit. A server can then exit with a Raft write error, and the cluster recovers when the excess clients have left and it has restarted.

Thirty scenarios fail when one kind of result is falsified, and the other five failed by themselves. These were corrected after failures:

- `fsck` names an inode as `key=N.Data.0`. It prints no path.
- After `recover`, one `EIO` correctly reports a mount's fence.
- Two scenarios expected more free space than the reserves leave.
- The descriptor scenario could not lower a running node's limit (`EPERM`), so the nodes start with it. Its first limits were too low for three mounts on the servers and never
  reached on the stores, and it twice missed a server's exit.

Not checked: `--legacy-kernel`, the default lease, separate machines, the leases of a busy mount on a slow link to the servers, and `recover` after the lost servers had merged.
The scaling of G43 and G44 to 600 mounts is computed, not measured.

### Findings

The scenarios of G36, G42, G44 and the second half of G41 pass at c5c0961. The other 17 runs still fail there; those of G38 and G46 pass at a11731e.
G39 and G40 need more damage than guarantees.md tolerates.

| | Finding | Cause |
|---|---|---|
| G34 | After `recover` with a survivor that lagged, and a clean `fsck`, **new commits are unreadable** while `status` is healthy. If the survivor missed a store's restart, commits hang | Segment ids are issued again, and a store acknowledges a block whose id it has without comparing it. Inferred for the hang: the map's epoch goes back |
| G35 | A store moves to a dead store's address, and **`fsync` succeeds with one replica** | No connection checks the store's index |
| G36 | Two new stores behind a firewall take their share. Commits hang while `status` is healthy | A store counts as up if its reports arrive |
| G37 | A replaced store's old machine boots and takes the index back. After it stops, the running replacement stays down | A store registers only once |
| G38 | One commit from a clock ten years ahead stops all file times: writes 3 s apart differ by 4 ns. The backlog's age stays at 4 ns, which disables its alert | `max_time` has no bound and no reset |
| G39 | One lost data block keeps a dead store's moves from finishing, and leaves 77 groups of a second dead store with two replicas | A store reports one reconciled epoch for all its groups |
| G40 | One lost log leaf blocks all changes at the hard limit. `status` reports the loss, but advises more workers | Its round never retires, and no command abandons it |
| G41 | One unreadable sector in a zone header or an open zone keeps a store from starting. A block that is unreadable on all replicas hangs its reader while `status` is healthy | Recovery propagates `EIO`, and `EIO` never counts as a loss |
| G42 | `status` is healthy after a running store's or server's data directory was emptied | The node writes to unlinked files |
| G43 | Ten mounts write 12 MiB each to stores of 12 MB/s, and **none finishes** in 36 s; all do with a 20 s lease, or at 24 MB/s. Per lease, that is the share of 600 mounts on three stores of 220 MB/s. Reads fail likewise at 4 MB/s | Requests time out by duration and are sent again while still queued, and a commit that times out discards all its blocks |
| G44 | `ls -l` **fences a healthy mount** that writes a large file at 6 MB/s, and the writer gets `EIO` | The revocation is overdue before the dirty data is written |
| G45 | A mount was idle while its stores were replaced. If a removed store runs again, reads of intact files hang or give `EIO` | The unregistered store answers `Absent` with epoch 0, so the mount keeps its map |
| G46 | Ten dedicated workers that cannot reach the stores stall merging. They got all 77 attempts, and three mounts none | Dedicated workers are always preferred |

## Eighth audit

An eighth model, which wrote no product code, tried overload at b973da6: root's mounts in the default kernel mode, mostly a 3 s lease, one host with a load average of
150 to 330. Its labels and judgments are model-made. **The audit failed**, in 8 of the 40 variants of 26 scenarios. It found losses of completed, uncommitted changes
without any fault (G49, G52). It found no lost commit, stale read or resurrected file.

These passed:

- Packet loss of 3% everywhere or 10 to 20% at one node, a relay at 10 kB/s, a server that catches up at 200 kB/s, and servers that share saturated links with stores.
- Twelve consecutive failovers, 200 library clients through two failovers, and 3,000 locked files with 1,500 waiting threads through an outage.
- Unequal, fragmented and overfull stores, a drain while the file system fills, refused writebacks, and `fsck` on slow stores.
- A sparse file of 20,000 extents, a job that is stopped 40 times, and a client's certificate in the files of other roles.

Eighteen scenarios fail when reads and the fence count are falsified, seven failed by themselves, and one is a control with the same checks. These were changed after a run:

- A store correctly refuses a capacity below the size of its file, and removals may wait on overfull stores. Both are documented.
- The repair scenario read `status` within the half lease in which a killed store counts as up.
- With the default lease, G47 appeared only once the links came 15 s after the first read, instead of 1 s.

Not checked: latency (the kernel has no `netem`), `--legacy-kernel`, a running systemd, memory limits, a directory of millions, a large Raft snapshot, and requests that
bypass the local check of a certificate's role.

### Findings

All are open at b973da6. G47, G48, G50 and G51 each have a control that passes.

| | Finding | Cause |
|---|---|---|
| G47 | `ln` of an input **fences a healthy mount** whose 16 tasks read from busy stores, and its locked file gives `EIO`. The fence also occurs with default settings at 1.1 MB/s, the share of one of 600 mounts on three stores of 220 MB/s | A load pins its lock, and only write progress extends a revocation |
| G48 | Three mounts write 144 MiB to an empty file system on slow stores of 256 MiB, and all get `ENOSPC` | Inferred: admission refuses after three leases, although only the credit of running commits takes the space |
| G49 | After SIGTERM, a mount abandons a last commit that is still progressing, and **a closed file loses data**. It exits 1, as commands.md says, but operations.md says that a shutdown waits | `--shutdown-timeout` ignores progress. By reading: the fstab helper's scope also keeps systemd's default stop timeout |
| G50 | A replaced store that receives 6 MB/s has copied less than a quarter of 108 MiB after 57 s. With a 20 s lease it finishes | Concurrent fetches time out after one lease, and their answers are discarded |
| G51 | One of three stores restarts once in each lease, and a commit that needs 7 s does not finish in 40 s | Each start raises the epochs, and a refused commit rewrites all its data |
| G52 | A mount reads from busy stores and writes one byte. A remote read of that file **fences it, and the write is lost** (2 of 3 runs) | The commit shows no progress. Inferred: its acknowledgements queue behind the mount's own read responses |

## Ninth audit

A ninth model, which wrote no product code, ran every earlier suite once on a release build of dab0a9a, at a load average of 34 to 165. Its judgments are model-made.
**The histories passed, but the audit failed**, in 6 of 924 scenario runs: four show product defects, and two are errors of the scenarios.
Within the tolerated faults, no run lost a commit, restored a deleted item or read stale file data. P6 does not hold for every call, and documented exceptions to P1 remain.

| History | Seed | Faults | Requests | Violations |
|---|---|---|---|---|
| Defaults | 72794 | 33 | 79,178 | 0 |
| Short lease | 39078 | 71 | 93,055 | 0 |
| Relayed | 492491 | 70 | 80,293 | 0 |
| `--legacy-kernel` | 520051 | 71 | 88,126 | 0 |
| Repairs | 877472 | 30 | 104,514 | 0 |
| Cuts | 710384 | 64 | 85,992 | 0 |
| For the checker's 17 mutations, all detected | 379393 | 7 | 13,354 | 0 |
| An ordinary user's mounts | 847518 | 42 | 47,677 | 0 |
| The same with `--legacy-kernel` | 592269 | 45 | 54,524 | 0 |
| Library clients and mounts; 17 mutations, all detected | 435169 | 48 | 51,448 | 0 |
| Outages | 531494 | 16 | 35,544 | 0 |

| Scenarios | Passed | Failures |
|---|---|---|
| Third audit | 231 of 232 | G53 |
| Fourth and fifth, except that of G12 | 64 of 66 | G22 in both kernel modes, as documented |
| Sixth, as root | 194 of 196 | Two errors of the scenarios |
| Sixth, as an ordinary user | 310 of 310 | |
| Seventh. The only change to a suite: the scenario of a lost log leaf runs `discard-lost-metadata` | 80 of 80 | |
| Eighth | 39 of 40 | G55 |

All 92 mutations of scenarios were detected. The two wrong scenarios were left unchanged:

- One expects file times to follow a clock that is a day ahead. The fix of G38 bounds that lead, as documented. The times stayed in order.
- One expects a single server to refuse to start without its first log segment, even if a snapshot covers it. The server had its last commit.
  In 12 diagnostic runs with different log lengths, 4 refused to start, and 8 started with every file intact.

Not checked: the omissions of the sixth to eighth audits, which include separate machines and latency.

### Findings

| | State at dab0a9a |
|---|---|
| G6 | Its scenarios pass, including that of the hole. **Open** and documented for `RWF_NOAPPEND` by a caller that the mount may not trace |
| G11 | Its scenarios pass, as did 2,912 calls during directory exchanges on three nodes, too few to exclude a rare failure. **Open** and documented with a fault or a removal |
| G22 | **Open**, documented and reproduced: an old `getcwd` on a mount that was paused past its lease |
| G24 | Its scenarios pass, also with unreadable stacks. **Open** and documented without `CAP_SYS_ADMIN`, if the thread writes the same bytes at the same offset. No scenario tries that |
| G32 | **Open** and documented; not run. `syncfs` commits nothing and reports success |
| G40 | Passes with `discard-lost-metadata`. Changes stay blocked until an operator runs it |
| G23, G25 to G31, G33 to G39, G41 to G52 | Fixed: their scenarios pass. The two of G52, which had failed intermittently, passed three further runs each |
| G53, new | **Open.** After a fence, each store through a failed descriptor's mapping makes a `pread` or `close` of another, read-only descriptor fail with `EIO`. No file lock is involved. The mount refuses the writeback, and the kernel reports that to any caller. It is the rest of F11, and a deterministic scenario reproduces it at 1a6a042 too |
| G54, new | **Open**, documented and reproduced without a fault or a race. After another node's committed resize, an append on a node without a reader got the position 1,000 instead of 2,000, and `EFBIG` under `RLIMIT_FSIZE` on an empty file |
| G55, new | **Open.** [A small store overflows](store-saturation.md#a-small-store-overflows-open), and lacked 28 blocks |

### Promises that the documented exceptions break

By reading, except for G22 and G53 to G55. None breaks P2 to P5.

| Exception | Breaks |
|---|---|
| The rest of G24 overwrites a committed append | **P1**, without a fault |
| Zeros past the old end, for a preempted reader whose process the mount does not know | **P1 and P6.** The other two kernel exceptions violate a timing assumption |
| An old `getcwd` or `..`; `EPERM` for a new owner, which needs no fault through `O_PATH`; an old size in `FIONREAD`, an append's position or `RLIMIT_FSIZE` | **P6**, and P1's visibility if the change was committed |
| The rest of G6 writes at a wrong offset; G32; directory locks that exclude no other node (G9) | No numbered promise, but each reports a false success that can cost data |
| G53, and the other listed `EIO`, `ESTALE`, `ENOENT`, `EINTR` and early `ENOSPC` | No numbered promise: the call fails. G53 contradicted "Other descriptors keep working" in semantics.md |
| G55 | No numbered promise. Two replicas remain, and `status` reports it |
| Directory times, link counts, atime, `AT_STATX_DONT_SYNC` | None |

### Changes to the tests

| Commit | Test | Judgment |
|---|---|---|
| 92b8e82 | `fionread_is_exact_after_a_write_that_a_remote_truncation_overtook` | The same calls, and a stricter assertion: exact at once, without polling. Its lease rose from 10 s to 200 s, so it cannot reach the correction after a timed-out wait, which no `FIONREAD` test now asserts. The longer lease hid no failure here: an independent copy was exact in 40 of 40 rounds with a 3 s lease |
| e4874de | `watchdog_invalidates_no_file_that_has_had_no_pages` | Stricter: it only adds a condition |
| e4874de | `idle_reader_finds_the_true_end_and_costs_no_message_once_closed` | Stricter: it only adds an assertion, of 100 to 109 announcements for 100 appends |

### After the audit

A refused writeback is now acknowledged if every `O_RDWR` descriptor of the file has failed, which fixes the scenarios of G53. With a usable one the error must reach it, and
the kernel may deliver it elsewhere. The regression test also showed that the refused page stayed readable on its node, so it is now dropped. No audit has checked this change.
