# Design review

One review, by a model, at 4b8ed45: about 64,000 lines of Rust in 19 crates, written in parallel. It looked for repeated logic, files
with several jobs, dead code, vague names and untrue docs. Most of it was search, not reading: repeated runs of lines, functions and
constants of one name in several files, public items and dependencies that nothing names, and docs' links, options and identifiers
against the source. It read the test fixtures, the workload backends, the library's public types and every page of docs/.
It did not check the protocols' correctness.

## Changed

| Finding | Change |
|---|---|
| Tests read a counter by registering it, so a misspelled or renamed one read 0 and "at most" assertions passed | `Metrics::read_counter` returns `None` for it, and the test fails |
| Five parsers of test seeds, with three variables | `list_test_seeds` and `LOGMERGE_SEEDS` |
| `REPLICA_COUNT` and the conversion of a key range were each defined three times, and a key's group length twice | One definition each |
| `DEFAULT_REPLICA_COUNT` was the default number of servers and of stores | Two constants |
| The simulation's fault file (520 lines) both scheduled and performed faults | `faults/{mod,network,process}.rs` |
| About 60 public items of `logmerge-fs` had no rustdoc | Written; `missing_docs` now fails CI |
| Two unused dependencies | Removed |
| Test comments cited hazard numbers that the repository does not define | Moved to hazards.md |
| An in-process test that hung would have hung CI | `scripts/test` gives each test binary a timeout |
| The README omitted five pages and the crate table one crate; the events were listed twice; two pages gave different minimum store capacities | Corrected |
| The replicated state changed after 0.1.0 under the same format version, so a server refuses a 0.1.0 snapshot | Stated in CHANGELOG.md |

The search found no unused public item, and no dependency against the order of the crate table.

## Left as it is

- **Three pairs of library and POSIX backends**, in bench, check and model. They share names but not contracts. The benchmark times
  each system call, through static dispatch. The history workload needs one FUSE request per read, and raw errnos. The model keeps
  open handles across clients. One trait would be the union of the three, and most bodies are one call.
- **Per-crate test fixtures.** Those above the server wrap `TestCluster`. Raft, rpc and store test one layer against stubs.
  `generate_contents` (three lines) and `connect_client` (one) remain in several of them.
- **Two files over 500 lines.** `logmerge-fuse/src/requests.rs` is one trait implementation, which Rust cannot split, and
  `logmerge-raft/tests/restart_model.rs` is one model.
- **46 pairs of repeated runs of six or more lines.** 30 match only in shape, and the other 16 are mostly clap attributes and trait
  signatures. One is a list of file names in both a benchmark and an example that cannot depend on it.
- **`bench backlog` and `store_benchmark`** still register the counters that they read, since they keep the handles.
- **The layout differs from the design's 12 crates.** Runtime, Raft, admin, testkit, model, fuzz and simulation became crates, and the
  fault harness is in the binary, because it starts that binary's processes.

## Second review

A model read the change from f3d0925 to 8629738, about 13,400 added lines: all of its source and journal, but of its test files only the names,
comments and removed lines. It had written part of that change. It found no wrong answer, though tests
found three in the same code: `O_TRUNC` of a running program, `lseek` past the lease, and zeros in legacy mode. A search for repeated runs of six or more lines gave ten pairs:
nine match only in shape, and one is a trait signature. The repetitions below were too short for it.

| Finding | Change |
|---|---|
| The refreshes of permissions and of link counts each had their own `statx` call, deadline and timeout | `read_status` and `refresh_kernel_inode` |
| The leaf encoder tested each entry's name for hexadecimal digits twice | The key's encoder reads the header bit. The gain was not measured |
| The relay repeated the leader's test for a grant that may be deferred | `ServerMessage::is_deferrable` |
| Scan locks had their own region size and alignment | `REGION_INODE_COUNT` and `for_aligned_inodes` |
| `finish_announcement` and `finish_announcements` belonged to different protocols; two crates had a `SizeTable`; "survey" and "streak" | Renamed |
| `process.rs` also started threads that call the mount, and the client's `pages.rs` returned the lease | Moved |
| Nine kernel mechanisms shared one section of architecture.md; the README omitted the kernel's exceptions to P6; two counters lacked `_total` | Corrected |

Left as it is:

- **The leaf encoding changed under format version 1.** On a small cluster made by f3d0925, with no Raft snapshot, the new servers started and the mount
  exited with `corrupt block`. The protocol version had the same defect, and is now 2.
- **Two tables with two generations**, in `permission_refresh` and `kernel_size`. The first also holds link counts. One table would save a mutex for each
  attribute reply, but would change the order of locks in code whose races take thousands of rounds to show.
- **Work added to frequent requests.** A read-only OPEN runs three client operations instead of one. Each LOOKUP copies its name under a mutex. A thread's
  first change in a transaction can read `/proc` under the mutex of the loss tracker. None was measured by itself.
- **Two senders of page invalidations.** The watchdog has no `fuser` session, and `fuser` cannot send the unreadable byte that raises a size.
- **The leader infers an offer's kind from its number of transfers.** A field in the release would be clearer. A wrong inference costs only a round trip.

## Third review

A model that had written none of it read the change from bb8595c to about db25144: the FUSE crate's changed files, most of the client, library, leaf codec,
store and Raft changes, and the lock table's core. It did not read the server's relay and stream tasks, the simulation, or most tests. A search for repeated
runs of six or more lines gave 68 pairs, 48 by shape alone. It looked at the locations of the first eight and changed none.

| Finding | Change |
|---|---|
| A SETATTR reply that was delayed by an eighth of the lease undid a raise, which gave a false end of file | [Fixed](lease-expiry.md#replies-that-a-stop-delays) |
| The wrong answers to callers outside the mount's PID namespace had only been documented | They get `EACCES`. LOOKUP is still answered, since an error unhashes the dentry for every process |
| The watchdog abandoned the pages that it had not reached within its margin | It continues after raising the sizes. No test covers that |
| `kernel_size/mod.rs` also waited for replies, whose kind was a flag and a timeout at three call sites | `unapplied_replies.rs` and `ReplyEffect` |
| `requests.rs` had a variant of `respond` | Moved to `dispatch.rs` |

Left as it is, from reading and not measured:

- **A second `writev`** follows each reply that the watchdog can cancel: every page fill, and WRITE, FSYNC and SETATTR of a file that has been open for reading.
  `fuser` has no way to end a request without writing.
- **An overwrite at offset 0** runs two operations and reads `/proc`, to exclude `RWF_APPEND`. It now does so only if the kernel's size may be 0.
- **A write whose size the watchdog has raised** waits an eighth of the lease in `refresh_size` for its own unsent reply.
- **`ResolvedNames`** adds a SipHash and a mutex to each LOOKUP, CREATE, RENAME and UNLINK.

## Review of 1a6a042 to 19ac567

A model that had written none of it read the product code, except the move lock, and each change to an existing test. It read few of the new tests.

| Finding | Change |
|---|---|
| On one node, `fallocate` and then a write or `ftruncate` at the old size failed with `EINTR` for a process that the mount may not trace. Under Yama that is every process of an ordinary user's mount | FALLOCATE confirms its extension, as WRITE does |
| After a recovery every store is a leaving store, and the planner took the first one without regard to its load. Of 12 stores with one dead, store 0 got 119 groups instead of 70 | It takes the least loaded |
| A second recovery skipped no inode number if over 15 inode groups a second had been allocated since the first | They rise by the floor's increment |
| `retain_exclusive_lock` repeated `retain_lock`; two further directory listings of `/proc`; a second parser of the sleep count | Removed |

Left as it is:

- **`EINTR` without another node.** A GETATTR reply or a raise that overlaps a local resize adds the old size to the append offsets. With a process calling `stat` in a loop,
  3 of 12,000 untraceable calls failed. The new test first used readable files too, and failed so in 1 of 10 runs, probably through a refresh thread that outlived its
  refresh. It now uses write-only files. Trusting the offset of a private inode would be wrong, since a late raise does change the kernel's size.
- **A client that renews its lease but never answers `InodesChanged`** blocks directory renames and `chown` until it is evicted. The limit was one lease. The leader logs it. From reading.
- **The read lease (216 ms) is now shorter than the heartbeat interval (250 ms).** With few clients, a `stat` of a shared directory sometimes waits for a Raft round trip. From reading.
- **After a recovery the capacity is that of the smallest store** until the groups have reconciled, so writes can briefly fail with `ENOSPC`. From reading.
- **Work added to frequent requests,** not measured: the size table's mutex for each synchronous request, and a mutex and an allocation for each readable OPEN. An idle mount
  reads the attributes of each cached FIFO once in a lease.

| Changed test | Change | Verdict |
|---|---|---|
| `watchdog_invalidates_no_file_that_has_had_no_pages` | Compares two watchdogs' writes instead of counting threads | Weaker: it passed if one watchdog had yet to run. It now waits until both have raised every size |
| `idle_reader_…` | The idle state is gone, so an idle reader costs messages | Lost every limit on them. It now requires one announcement for each append |
| `readers_that_resume_during_appends_get_no_zeros` | Only its comment | Same assertions, but its pauses no longer make the size unbounded |
| `watchdog_locks_a_limited_number_…` | Waits for 1,024 locks and the raise, and takes the maximum thread count | As strict |
| `fence_discards_the_pages_…` | No timer commits | As strict. A commit before the expiry is correct behavior |
| `stop_after_expiry` | Also waits for the page workers | As strict: its callers assert results |
| `benchmark_on_several_hosts_survives_dead_clients` | Kills after 100 commits, or 3 s after the 20th | As strict: both hosts must still be reported lost |
| `derived_file_is_newer_…_clock_skew` | The lead must be 1 to 2 minutes, not over 30 | As strict on the order, and adds a limit |
| `removal_of_an_open_private_directory_…` (new) | 0.01 lock requests for each directory | Strict: one for each client's 100, and no `rmdir` may take a millisecond |
| `rename_of_a_directory_waits_only_…` | Exactly 0, 3 and 2 round trips, not 0, 2 and 1 | As strict. The move lock costs one |
| `continuous_local_writes_do_not_starve_a_revocation` | Waits a lease before it counts commits | As strict: the wait can only raise the count |
| `silent_client_delays_…` | Replaced with the protocol | Follows the new behavior, without the limit above |
| `drain_keeps_its_replicas_…` | Exactly the groups with blocks, not 256 | As strict: the used bytes must still be unchanged |
| `format-1.tar.gz` | Regenerated three times | Format 1 is unreleased. On a cluster of 1a6a042, a server exits with `invalid encoding`, and the old binary still opens it |
| The two `churn` cost tests, the simulation | Moved; a size workload and differing settings were added | Same limits and assertions |

0cc1934 replaced `attempt_written_under_a_stale_epoch_is_redone` by two tests. A second reader judged them as strict: an attempt whose blocks are gone must still be redone, and both verify the contents.
