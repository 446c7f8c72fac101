# Review of the tests that 0.5.0 changed

A model that wrote none of the changes read them, without running any test. It compared the existing tests with those of 978bb0fa, and each adopted scenario with its tester's script, ignoring formatting, imports and docstrings.
Measured figures are the journal's. New tests were not reviewed. Of the unit tests inside other source files, only those with a removed assertion were read. Weaker tests come first.

| Test | Change | Verdict |
|---|---|---|
| `limits/remote-read-of-scattered-mapping-stalls-mount` | The longest stall may be 40 s, instead of the tester's 8 s | **Weaker, with no change of behavior.** The limit rose after one failure under load, which the rule for fault tests forbids. The journal records it, and says that 978bb0fa still fails. The fix takes 3.7 s, so a tenfold regression passes |
| `names/late-reply-starts-ttl@linux-6.1` | A passing test became a nondeterministic expected failure, after one old answer | **Weaker, with no change of behavior.** It is a known issue, but the cause is not traced, and a regression is not excluded. None of its cases can now report a wrong answer on 6.1 |
| `costs/hand_offs.rs`, `rm -r` | 3 lock requests, instead of 2 | **Weaker, and unexplained.** It came with the wait for the witnesses, whose journal entry explains time, but no further lock request |
| `history/forced-umount-keeps-shared-page`, `names/local-chmod-stalls-directory-renames`, `pages/late-watchdog-false-end-of-file`, `storage/last-unmount-keeps-large-removed-file` | These expected failures are now `nondeterministic` | **Weaker, with no change of behavior.** The testing guide permits that for races. It hides no new bug, but a scenario that stops reaching its bug goes unnoticed |
| `fences/full-file-system-drops-replay` | The filler writes in its own directory, instead of the root | **Weaker than the tester's script, with no change of behavior.** By the journal, the original workload keeps its data but still gets its uid refused, for the root's changed time. The scenario avoids that case. The assertion is the same |
| `clients/idle-lost-lock-fails-other-mappings`, `clients/idle-lost-lock-reverts-other-mappings`, `clients/lost-flock-shell-overwrites` | The holder of the lost lock is uid 1001, instead of root | **Weaker, by a documented change:** a lock that root has lost refuses every uid. With root as the holder, other users now get the errors that these tests excluded. `lock_that_root_has_lost_refuses_every_uid_until_it_is_closed` tests the new rule in the library |
| `operator/discarded-root-needs-new-mount`, `operator/rollback-with-slow-clock` | They call `resume` before each attempt to write | **Weaker, by a documented change:** a discard or a rollback refuses the uids that have written. Neither asserts the refusal, and the repeated `resume` would hide a second, false one |
| `clients/lost-lock-refuses-uid` | A fence replaces the eviction | **Weaker, by a documented change:** an eviction now frees all file locks, including the test's intact one. The assertions are the same. `fences/eviction-keeps-file-locks` tests the eviction |
| `costs/hand_offs.rs`, `costs/system_calls.rs`, `costs/appends.rs` | `link`, append and rename over a file: 18 ms, instead of 14. Ten calls on uncommitted state: 8 steps, instead of 7. A turn of appends: 30 ms, instead of 26 | **Weaker, by a documented change:** a hand-off waits for the witnesses. The increases match that round trip and sync. The changelog omits this cost |
| `workflows.rs` in `costs` | Mean task in ms: step directories 80 to 100, rule directories 100 to 107, nested directories 55 to 65, message queues 34 to 44, scatter and gather 112 to 138 | **Weaker, by the same change.** The limits are 6 to 11% above the measurements. Rule directories take 96.8 ms, which the old limit allowed |
| `costs/churn.rs` | `first_lookup`: 27 ms, instead of 21 | **Weaker, by the same change.** The journal's p99 rose by the same 6 ms, from 12 to 18, which is below the old limit |
| `sweep_that_started_before_a_fence_spares_the_open_files_of_the_fenced_client` | The file that causes the fence is written and committed just before the partition, instead of a lease earlier | The assertions are the same. A sweep now handles 256 orphans at once, and reading did not establish that it still overlaps the fence. The new `sweep_that_gets_its_lock_through_a_fence_spares_the_open_file` aims at that overlap |
| `core/two-old-disks-lose-seen-change` | The stores are reconnected if the read waits for 2 s. The lagging servers are stopped, instead of cut off. The timeout is 250 s, instead of 200 | As strict. The documented fix makes that read wait. A read that returns early still meets the original fault, and the change must survive in both cases |
| `operator/snapshot-directory-with-stale-name-is-unlistable` | The snapshot is created before the discard, and must have the 100 names | As strict. A discard now removes such names, so the original order would miss the trigger |
| `start_fails_if_most_of_a_zone_is_unreadable` | Renamed, and the header is unreadable too | As strict. The store now starts with the old fault, as documented, and `zone_with_unreadable_pages_is_not_overwritten` asserts that it loses no block |
| `answers_that_overflow_the_log_count_as_changed_and_repeated_ones_take_no_space` | Replaced by `reads_wait_while_the_log_is_full_and_repeated_answers_take_no_space` | Stricter, by a documented change: only an answer that has really changed may count as changed |
| `creation_of_a_project_waits_for_the_replay_of_a_silent_client` | In an outage of 25 leases, the wait takes 25 to 28, instead of 17 to 20, and the change must be committed | Stricter on data. The wait no longer has a timeout, as documented |
| `running_clients_and_stores_discard_the_commits_that_a_recovery_lost`, `shard_server_discards_the_commands_that_a_recovery_lost` | They require `EIO`, and then resume | As strict. They assert the documented refusal |
| `upgraded_cluster_is_recounted_under_load_and_never_reports_a_wrong_figure` | It upgrades to the latest version, instead of the first with usage | As strict. The load and the assertions are the same |
| `eviction_of_an_unanswered_registration_forbids_the_replay_and_keeps_the_open_…` | No assertion on the credit | As strict. That field was withdrawn before the release |
| `storage_starts_with_an_unreadable_range_of_unacknowledged_records` | The pages must stay until the intent segments are closed | Stricter |
| `restart_model.rs` | Half failures, and a property of termination | Stricter. The added conditions restrict no step of the earlier models |
| `released_types.rs`, `stored_cluster.rs` | Version 5 is checked too | Stricter |
| `limits/quota-ignored-after-usage-table-overflow`, `mounts/linkat-uses-old-setuid-bit`, `mounts/lookup-of-new-name-detaches-submount`, `mounts/move-below-covered-directory-is-not-followed` | More cases. The first also requires exact counts and a clean `fsck` | Stricter |
| `storage/dead-mount-blocks-all-orphan-deletion` | No longer an expected failure | Stricter |
| `core/dead-client-log-blocks-restart` | Its set-up moved to a fixture | As strict. It is an expected failure |
| `limits/earlier-crashes-delete-open-file-of-fenced-mount`, `limits/pending-snapshots-fill-file-system`, `limits/truncation-under-snapshot-fills-stores`, `operator/closed-removed-file-keeps-quota`, `operator/rename-over-large-file-exceeds-quota` | Not adopted | Each bug has another tester's script as its test, unchanged. The last has a tighter quota than its counterpart: 110 MiB for a file of 100, instead of 125 |
| All other adopted scenarios | None | As strict |
| `logmerge-specific.txt`, `catalog.py` | More scenarios are not run on ext4 | As strict. All of them are new |
| Fixtures of the fake kernel, scans, rotation, cursors, fuzzing, intent seals, client health, stores and the size workload | They follow new signatures, fields and requests | As strict |
