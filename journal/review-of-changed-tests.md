# Review of the tests that 0.4.0 changed

The reviewer is a model that wrote none of the changes. It read the diff of every test since 0a3338e, and compared the promises and the known issues of both versions.

| Reviewed | Count | Result |
|---|---|---|
| Deleted scenarios | 59 | 27 needed an overlay's upper layer and 6 an unprivileged mount: both refusals are tested. 20 pinned the old guards and 4 the unmount hook: three tables of jobs assert the same outcomes. 2 show what ext4 does too |
| Deleted Rust tests | 8 | 6 pinned the old guards, 1 needed an unprivileged mount, and 1 was merged with its twin |
| Changed files | 103 of scenarios, 52 of Rust tests | Many are renames. No limit on a wait or a cost was raised |
| Rows that left the known issues | 25 | 22 are fixed, gone with their feature, replaced by the refusal of a uid, or equal on ext4. 3 are back |

## The replay blinded tests that nobody had changed

The largest loss of strictness was in no diff. Tests of "this fault fences no healthy mount" took a failed `fsync`, a lost write or a free file lock as the sign of a fence. A replay hides all three.
With a mount cut off for 2.7 leases, `run_outage` saw `fsync='ok'`, the right contents, a held lock and `fence_count=1`, which its old condition accepted.

| Tests | Now |
|---|---|
| The 7 scenarios whose result is that of `run_outage` | Any fence fails them |
| `clients/lock-query-fences-holder`, `consensus/new-leader-fences-partitioned-mount`, both `consensus/umount-of-*-fences-unawaited-mount`, `operator/rotation-skips-reconnecting-mount`, `operator/slow-rotation-fences-unawaited-mount`, and two Rust tests | The same |
| `stress/close-burst-fences-mount` required both a protocol violation and a failed write | Either fails it |
| Three scenarios of a lost output, with `cp` and git, could replay it | Each has a variant with an eviction |
| `clients/slow-commit-exposes-partial-*` had no commit between the parts of a write | Each part exceeds `dirty_limit`, and the set-up fails unless the write has waited. With 300 buffers `pwritev` did not wait, so there are 1,000 |

Each passed five runs, so none found a fence that the replay had hidden. The tests of partial writes were not run against a planted bug.
Tests were found by their names and descriptions, so one that only implies the absence of a fence may remain blind.

## Known issues that were missing

| Issue | Evidence |
|---|---|
| After a writeback has failed with `ENOSPC`, the job can remove its input. **This is a regression** | `pages/input-removed-after-full-writeback` failed until [its fix](bugs/pages-input-removed-after-full-writeback.md). At 0a3338e the `unlink` fails with `ENOSPC` |
| Another node or uid removes the input of a lost output | The old scenario passes through the replay. Its variant with an eviction, `clients/other-node-removes-input-after-eviction`, fails. At 0a3338e other uids of that mount were guarded for a minute |
| A `writev` whose caller stalls is not atomic | The row had become an exception in the manual. ext4 was compared only for a crash and for cached reads |
| A refused uid's `O_RDWR` descriptor fails other users' reads and mappings | The expected failure had become a test that requires `SIGBUS` |
| A server or store that restarts during a rotation is cut off | Reported by the change's author, and not run |

P1 to P5 are unchanged, and P6 is stronger.

## Still less strict

| Test | Difference |
|---|---|
| `names/fchdir-uses-old-mode`, `open-uses-old-mode`, `access-uses-old-mode`, `unreachable-open-file-gives-eio`, and the two Rust tests of mounts without DAC capabilities | Their trigger was an inode that the mount could not reach. What remains of it, a refresh that takes over 5 s, has no test |
| `locks/ofd-locks-stall-mount`, `pages/{detached-mount,last-page}-raises-sigbus`, `pages/syncfs_skips_mapped_stores`, `pages/delayed-lseek-returns-unbounded-size`, `programs/stdio-write-fails-with-eintr` | The same assertions, but the kind of mount that failed them is gone |
| `clients/umount-of-netdev-mount-skips-commit`, `clients/syncfs-and-umount-commit-nothing` | No commit is required while another mount remains, as on ext4 |
| `clients/crash-commits-partial-writev` | Deleted. No test stalls the caller of a `writev` |
| `names/overlay-copy-estale-after-lower-link` | It passes with a local upper layer and no `index`. The same case with `index` has no test |
| `clients/idle-lost-lock-fails-other-mappings`, `lost-lock-reads-new-version` and its variants, `lost-lock-child-overwrites`, `locks/lost-lock-reads-from-cache`, `fence_discards_the_pages_that_were_written_back_past_the_lease` | They accept or require an error for a bystander, as the rule of refusals does |
| Scenarios whose bystander got another uid | A process of the same uid is now refused |
| `consensus/staggered-majority-is-fenced` and its `--tie` variant | The timeout of the whole scenario rose from 70 s to 120 s, for two partitions that are both checked |
| `cut_off_holder_of_the_last_credit_causes_no_enospc` | `close` may succeed, if no uid is refused |
| `system_calls_stay_within_their_round_trips` | Merging is paused during the calls. Its limits never included a merge |
| `item_of_the_first_record_is_discarded_under_a_release_that_waits_for_the_second` | Its author reports that it now checks the range to discard, and no longer the call that discards it |
| The test of the example alerts | It skips `refused_uids`, which exists only during a refusal. The library's tests check that name |

## What the manual left unclear

Before it saw any code, the reviewer read the manual as a new user. It could not tell whether calls wait during a fence, how much work is at stake, whether one user's conflict drops other users' changes,
how a user recognizes a refusal, or whether a refusal protects an input from other nodes. "After a fence" now answers each. The changelog had not mentioned the replay.

## Second review: the changes since 5d7a3f18

Another model, which wrote none of these changes, read the diff of every existing test, fixture, model and simulator check. It ran none of them. No scenario was deleted, and none became an expected failure.

### Weaker

| Test | Difference | Remedy |
|---|---|---|
| `connection_is_aborted_although_a_device_stays_open` | A dead mount's root may answer `stat` for 120 s. It had to fail at once, and the TTL is 0.5 s | Applied: it waits for 1 s |
| The stored clusters of formats 1 to 3 | They finalize before they merge, so no migrated backlog is merged at version 4, as in each real upgrade | Applied: they finalize after the merge |
| `slow_follower_loses_its_subscribers_before_they_count_as_slow` | It no longer requires the delayed server to become `SLOW`. `slow_host_loses_its_shards_and_gets_some_back` requires only an unhealthy cluster and a move | Applied: it waits for a slow server, and `delayed_shard_server_counts_as_slow` is new |
| `each_append_is_applied_once_while_lock_holders_fail` | It resumes after a refusal for any reason. Its checks of the records are unchanged | Applied: it accepts only `LostOperation` |
| `faults run`, and the benchmark test that loses two hosts. **Neither is in the diff** | They kill only the mount process, whose watchdog now reports the exit. So no dead mount keeps its locks there. Pauses and partitions still test a silent holder | Applied: the benchmark test kills the watchdog too, and `faults run` does for mounts with an even index |
| The cost tests of appends | The longest append may take 26 ms for each client, not 18. The limits on commits and on the mean fell 10 and at least 18 times | None: it is the price of the time slice |
| `pages/full-file-system-refuses-rm` | `rm` needs `logmerge resume` first, and then has one attempt instead of 80 s | None: the changelog lists that as a breaking change |
| The simulator's final comparison | A shard server is compared by its own rows and counters, not by a whole state. That now also runs throughout each seed | None: it has no other state |

The third review found all five remedies applied. Two new tests also changed after they were added:

| Test | Difference |
|---|---|
| `posix::name_cache::` | The request budget failed twice on Linux 6.1, for an unknown reason, and was taken out of that guest. The race of renames runs in neither guest. Both are [recorded](name-cache.md#what-remains) |
| `names/late-reply-starts-ttl` | Its stall is longer, and two cases now let the name's TTL grow first. The two revalidation cases do not, so their late reply has a TTL of only 30 ms. No run with a planted bug is recorded for that |

### As strict

| Test | Why |
|---|---|
| `idle_client_sends_nothing_to_the_shards` | 30 batches instead of 26 is still an equality. The four are version reports, and the count of renewals is unchanged |
| `diagnosis.rs` | One unwritable group no longer blocks commits. Both sides of the new threshold are asserted |
| The tests of slow stores and of credit, in `slow_stores.rs`, `deadlines.rs`, `health.rs` and `progress.rs` | A warm-up restores the large transaction that they need. Faults, limits and assertions are unchanged |
| The tests that kill the watchdog too | That keeps their silent holder. `clients/killed-mount-keeps-locks` tests the report. The simulator has both cases |
| Four tests of `replays.rs` | An added remote read keeps the replay from being unseen, so they assert the same refusals |
| `recovery_outlasts_the_lease_of_an_unknown_client` | A partition replaces the wrong addresses, which a client now corrects |
| The leader's feed to 16 shard servers, not 14; the deleted tests of the feed's tree and of permanent uses | Those mechanisms are gone. The count is still an equality |
| The digest tests, and the restart model for three servers | The same outcomes, steps and number of faults |
| `failed_writebacks.rs`, `pages/input-removed-after-full-writeback`, `operator/nameless-file-keeps-cluster-degraded` | Stricter: they check further calls. Seven expected failures must now pass |

New kinds of fault change what a simulator seed draws with over three stores or servers. The number of seeds is unchanged.

### What the manual left unclear

From the README and `docs/using` alone, the reviewer could say what a fence costs: others wait 11 s, the node's calls wait, and a conflict can lose 2 s of all its users' changes.
A user runs `logmerge status MOUNT_POINT`, stops the jobs, checks their outputs and resumes. An operator takes the node out of the scheduler first.

It could not parse "both changed what they had read and looked at what they had written". "After a fence" did not say that a fence takes the locks, and "drain" also names a command for stores.
The README did not say that changes can be lost, and listed three losses that were fixed. Those are rewritten.

## Third review: 36814441 and the changes since 0ab7e868

A model that wrote none of these changes read them and wrote these verdicts. It built and ran nothing.

| Change | Verdict |
|---|---|
| Two discard scenarios use `write_chunks_in_one_transaction` | **The workload changed**, because 16 MiB now takes several transactions and the set-up failed. Faults, limits and assertions did not. Each of the 128 chunks has 8 KiB, not 128. By item sizes, the log tree has about two leaves instead of four, so chunks still outlive the inode's leaf. Neither version asserts that, and no run with a planted bug is recorded |
| `crash_mount` keeps a test off ext4 | As strict: it injects a fault, like `send_signal`, which it wraps |
| The fake kernel's `is_calling` returns `None` | As strict: the real port can return that too, and no assertion changed |
| The types and the stored cluster of version 4 | Allowed, since version 4 is unreleased. `Footprint` had lost `is_default`. No released fixture changed |

It found no loss, hang or panic in the product code. These findings are by reading, and are not fixed:

| Code | Finding |
|---|---|
| `ReportedTimes::record_times` | Two directories whose inode numbers are equal modulo 4,093 evict each other's record, and a new record allows a TTL at once. So a shared directory's `stat` can still return old times. The known issue does not name this trigger |
| `RecentChanges::record_entry` | Only a new entry evicts. After a burst, up to 512 MiB stay until a command is applied 2 s later |
| `Dispatcher::open_spare_attempts` | The count omits slow tasks. Once the spare attempts are used up, each duplicate waits for its own Raft commit |
| `Leader::list_outdated_files` | It omits every server whose own address differs from the published one, not only a replaced server's old machine |
| `Nodes::kill_watchdog` | It does not wait for `SIGSTOP` to take effect, so the mount may restart its watchdog, which then reports the exit. `crash_mount` has the same race |

## Fourth review: the intent log, quotas and load reports

A model that wrote none of these changes read the diff of every existing test, checker and fixture since 98a340fc, two changes from before it, and the new tests that use real processes. It built and ran nothing, so each finding is by reading.
Another model applied the remedies, and the reviewer read those too.

### The intent log blinded tests that nobody had changed

As with the replay, this was in no diff. A repeated small `fsync` no longer reaches the leader. Three scenarios had shown that by failing. These still passed, and now set `intent_record_limit=0`, which restores their workloads:

| Scenario | What its `fsync` stood for |
|---|---|
| `consensus/leader-without-commits-keeps-leading` | The leader commits entries |
| `consensus/large-removal-stops-cluster` | An entry that queues behind a large one |
| `faults/short-raft-stalls-postpone-fence` | A commit in flight during each stall |

The reviewer listed the scenarios that sync in a loop, and read about twenty whose descriptions involve the servers or the stores. Others may be blind.

### Weaker

| Test | Difference | Remedy |
|---|---|---|
| The history checker | In about four of five general seeds, any `EIO` of a commit that began before the end of a replay was accepted, also after a clean one | Applied: the process must have dropped an operation. That is per process, and not per fence. `faults run` never had the allowance |
| The stored clusters | All four formats used `--evict-fenced`, so the changelog's plain `upgrade finalize` had no test | Applied: formats 1 to 3 use the plain command, and format 4 requires its refusal first |
| `attributes_under_constant_stat_follow_local_and_remote_changes` | It reads the directory's time only while no other thread is in a call. Replies still overlap each change, and the check of the size is unchanged | None. The omitted case is a known issue, whose test is ignored. No test that runs would show that race becoming more frequent |
| The simulator's clients | One that learns of an unsupported version exits, and nothing asserts that it was evicted | None. Three tests of the test kit and one on real processes cover the finalization with a fenced client |
| The simulator's disk faults | The next one waits until no intent log is pending | None: `status --wait`, which the manual requires between such faults, waits for that too |
| The feed scenarios' `raft_log_size`, 2 KiB instead of 64 | The most that a voter retains is again 16 KiB, as before retention grew eightfold under a bulk load. The least is now 512 B, so the four other scenarios may reload where they caught up | None. Faults and assertions are unchanged. Only the scenario of the gap needs the setting |
| `clients/umount-busy-after-start` on its own cores | **It failed under load and was moved away from that load.** Its assertion is unchanged. The [suspected race](bugs/clients-umount-busy-after-start.md) was neither confirmed nor fixed | It is now a known issue |
| The scheduler fills 80% of the cores, not 90% | Every test runs under less load from the others. No limit or assertion changed | None. A race that needs an overloaded host is less likely to show |

### As strict

| Test | Why |
|---|---|
| The three scenarios that first set `intent_record_limit=0` | They need Raft entries or log trees, and get the same ones as before |
| The padding test | Only the mount that writes the first byte has changed |
| `stat_forces_the_commit_of_a_directory_and_a_walk_does_not` | The old test runs whole without the intent log, and again with it but for one count |
| The checker's `is_seal` | It requires an equal transaction number and a rising sequence |
| The history workload syncs instead of committing | P1 is about `fsync`. One seed in five has no intent log |
| The model of the seal | The client now runs during a seal, which adds orders. The new rule has a counterexample |
| The merge fixture's first key | It is compared with the stored leaf, as in `fsck`, since a delta may now remove that item |
| The test of the alerts | It moved, and also checks the dashboard. It skips one more metric, which exists only with a limit |
| The types and the stored cluster of version 4 | Allowed, since version 4 is unreleased. No released fixture changed |
| The costs of `churn`, the oracle of fences, the lost nodes of `fsck` | Stricter |

New workloads and a new fault change what each simulator seed draws. The number of seeds is unchanged.

### Races in tests

None of these was seen to fail.

| Test | Race | Remedy |
|---|---|---|
| `project_limit_is_reached_by_several_mounts_and_shown_by_df` | Another mount's RELEASE may follow the removal, which then frees no quota | The removing mount makes the last opens |
| `fenced_old_mount_blocks_the_finalization_…` | The restart may have fenced the mount before the command that must fail | A synced change comes first |
| `top_names_the_mount_and_the_uid_that_cause_load` | It required an exact count of read bytes | It allows a repeated page |
| `operator/status-and-resume-of-a-mount` | `status PATH` now fails in a brief outage too | It waits |
| `names/remounted-exchange-has-temporary-name` | A race was listed as a deterministic expected failure | Marked `nondeterministic` |
| `benchmark_on_several_hosts_survives_dead_clients` | It times its fault by the number of commits, which the intent log lowers, so the benchmark could end first | It sets `intent_record_limit=0`, so it does not test dead clients that have records |

One new check could not fail: a relative path for `quota set` was "not found" because the configuration file was. It now has its configuration.

## One oracle variant was removed

`names/submount-readers-delay-exchange@ext4` failed once in a whole run. The scenario allows three times the median of five idle exchanges, and on ext4 both medians print as 0.00 s. So that variant compared scheduling noise,
and ran no logmerge code. It passed 16 of 16 repeats. It is now listed as specific to logmerge; the scenario on logmerge is unchanged.

## Fifth review: snapshots, scans and the changes since 850d008a

A model that wrote none of those changes read them. It built nothing, so it planted no defect.

### Changed tests

| Change | Verdict |
|---|---|
| The fault harness waits 20 leases for all space (05c3771b) | **Weaker in one test, and justified.** With the default lease it waits 200 s instead of 120. The old timeout contradicted the pause of 18 leases, and a leak still fails. A return between 12 and 20 leases now passes even if no orphan explains it |
| Unrounded medians in `clients/one-mapping-slows-all-direct-reads` (234036e3) | As strict |
| `creation_of_a_project_waits_for_the_replay_of_a_silent_client` moves a directory instead of writing a file | As strict. A file's replay now succeeds without the wait, so it no longer tests the wait. The unguarded case must still lose the change, and both bounds of the duration stay. `replay_is_clean_and_assigns_current_ids_…` has the files |
| The removal of `names/submount-readers-delay-exchange@ext4` | No check of logmerge is lost. But the scenario on logmerge is `nondeterministic`, so no variant of it can now fail except in its set-up |
| Paths of `quota`, `du` and `find` outside a mount became absolute | As strict. The refusal of a relative one has its own assertion |
| The simulator's `is_space_short` adds the trees of snapshots | The term is 0 without snapshots. The existing suites draw the same random numbers |
| The rename of "snapshot" (2c2ba00e) | Only names changed, in the pinned types of version 4 too |

### Intermittent failures that were looked for

Copies ran on four cores of a host at load averages of 50 to 170, with the binary of 850d008a for the scenarios. None failed, but four had little margin.

| Scenario | Evidence | Change |
|---|---|---|
| `names/local-chmod-stalls-directory-renames`, an expected failure | It needs a race within 15 s. In 1 of 24 runs the first stall began after about 12.5 s | It runs until the first stall, for up to 60 s |
| `clients/one-mapping-slows-all-direct-reads` | Two medians of 20 ms each had ratios of 0.9 to 2.9 in 30 runs, against a limit of 5 | The lowest of 20 medians in each phase: 1.2 to 1.3 in 16 runs. The limit stays. The defect slowed every read fiftyfold; the new form was not run against it |
| `storage/last-unmount-keeps-large-removed-file` | Its 400,000 writes are bound by the CPU. It took 23 to 52 s, and its supervisor allowed 70 | The default of 290 s. No assertion involves that time |
| `consensus/enospc-append-applies-later` | It starts rounds until 200 s, and one round can wait for 75 s, of the supervisor's 290 | 400 s |

The 35 expected failures that are not marked `nondeterministic` ran 2 to 24 times each, and failed every time.
`pages/late-watchdog-false-end-of-file` and `storage/last-unmount-keeps-large-removed-file` need work to outlast a part of a lease, so a much faster machine could pass them, which fails the run.

A test with `start_paused` has virtual time, but tokio seeds its `select!` at random, so only repeats show that it is stable. Most new ones on an in-process cluster ran 8 to 25 times, and six new end-to-end tests 20 times, without a failure.

The other scenarios of `consensus`, `storage` and `faults` were read, and 11 with tight limits ran 4 to 18 times without a failure. The tightest is `consensus/mtu-black-hole-extends-wait`: 1.8 to 1.9 leases of 3 s, against a limit of 2.1.
Most scenarios of the other areas were only searched for comparisons of durations, and no test ran in a guest.
