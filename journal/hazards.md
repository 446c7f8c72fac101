# Hazards 1 to 8 and 10 to 34, and the named fault scenarios

Each row names tests; `git grep NAME` finds them. "Seeds" is the random simulation (docs/internals/testing.md). Sizes are smaller than the
hazard list proposes wherever the row says so.

| Hazard | Tests |
|---|---|
| 1 Old value returns | `later_overwrite_and_delete_win_for_each_tree_order_cut_and_restart_between`, `rounds_match_the_model_for_any_window_split_order_and_batching`. A round takes every tree up to a cut, so no other order exists |
| 2 Items lost | `highest_of_3000_versions_wins_with_a_window_of_one_item`, `task_output_is_identical_for_every_window_size`, `round_that_skipped_an_item_does_not_retire` |
| 3 Delete marker loses | `later_overwrite_and_delete_win_for_each_tree_order_cut_and_restart_between` |
| 4 Overlapping tasks | There are no partial completions, and ranges are whole keys. A splice is refused if its range overlaps an earlier one, and a round retires only if its tasks consumed each input item once. `rounds_match_the_model_for_any_window_split_order_and_batching`, `round_that_rewrites_every_leaf_completes_on_a_full_store` (16 workers) |
| 5 Merge never starts | No client takes part in a cut. `backlog_stays_bounded_while_one_client_is_always_paused` (60 clients) |
| 6 Ownerless log | `tree_of_a_dead_client_is_merged_when_the_leader_dies_at_any_step` |
| 7 Repeated completion | `completion_repeated_across_a_failover_changes_nothing` |
| 8 Crash loop in splice | A splice takes at most 64 parents. `renames_stay_atomic_and_totals_exact_when_the_leader_dies_after_each_splice` (200 renames) |
| 10 Parent out of balance | `fill_limits_hold_when_one_range_grows_and_its_neighbors_empty` |
| 11 One worker stalls splices | `worker_paused_after_half_its_range_resumes_after_its_files_were_deleted_and_merged`, `slow_task_is_handed_out_twice_and_the_first_result_wins` |
| 12 Counters wrong | Totals are stored in node references, never as deltas. `renames_stay_atomic_and_totals_exact_when_the_leader_dies_after_each_splice` |
| 13 Resume offset rejected | A task never resumes; it is redone. Only its window does: `task_output_is_identical_for_every_window_size` |
| 14 Backlog slows its removal | A commit touches one tree and a retirement is one command. `backlog_stays_near_its_hard_limit_and_drains_under_load_with_a_slow_worker` (2,000 trees, 20 clients), `name_view_lists_one_of_3000_trees_in_a_shared_directory` |
| 15 Resent request | `each_request_applies_once_when_its_reply_is_lost_and_the_leader_dies`, `repeated_record_applies_once` |
| 16 Unwritten blocks | `published_roots_are_readable_when_any_block_write_fails_on_a_majority`, `oldest_batch_is_sealed_at_the_limit_and_a_write_to_it_is_refused`, `splice_of_unpublished_leaves_is_refused` |
| 17 Allocator needs a commit | Block ids come from a counter. `first_commit_after_a_restart_succeeds_at_every_fill_level` |
| 18 Frees exceed a budget | A free needs no space. `freeing_3000_trees_on_stores_that_are_95_percent_full_fails_no_admitted_commit` (30 clients), `huge_delete_with_concurrent_sweeps_frees_each_block_once`; seeds kill at each step |
| 19 Full volume cannot delete | `full_file_system_holds_70_percent_data_gives_enospc_deletes_and_fills_as_far_again`, `file_system_full_of_inline_files_deletes_and_fills_as_far_again` |
| 20 False ENOSPC | `credit_of_599_idle_clients_causes_no_early_enospc`, `blocks_held_for_fsck_are_released_before_a_store_fills` |
| 21 Old bytes after truncate | `interrupted_truncation_never_exposes_old_bytes`, `operations_spread_over_clients_match_model` |
| 22 Deleted entry reappears | `paused_read_does_not_restore_a_deleted_item`, `loads_from_an_old_view_never_expose_replaced_items` |
| 23 Two snapshots mixed | Block ids are never reused. `view_whose_blocks_are_freed_is_replaced`, `read_waits_while_only_a_store_that_missed_the_write_is_up` |
| 24 Wrong filter trusted | There are no filters, and every reference has a checksum. `block_that_differs_from_its_reference_is_corrupt`, `wrong_reference_is_corrupt_and_freed_block_is_not_found` |
| 25 Scan omits items | `concurrent_operations_match_the_model` |
| 26 Read cost grows | `lookup_reads_only_the_newest_tree_that_holds_its_name`, `name_view_lists_one_of_3000_trees_in_a_shared_directory`, `listing_reads_no_deleted_entry_once_the_deletes_are_merged` (5,000 unlinks). A listing does read unmerged markers |
| 27 Two writers | `paused_client_returns_after_its_file_was_deleted_and_the_delete_marker_dropped`, `fenced_client_loses_only_uncommitted_changes_and_rejoins`, `isolated_leader_serves_no_read_after_its_successor_starts` |
| 28 Recovery never ends | `death_of_the_leader_and_100_clients_causes_one_failover` |
| 29 Repeated elections | A fence is an ordinary Raft command, and cannot delay heartbeats. `paused_follower_does_not_depose_the_leader`, `slow_disks_cause_no_election` |
| 30 Healthy clients fenced | `commit_resumes_within_half_a_lease_of_a_silent_leader_death` |
| 31 Bad connections | `listener_continues_after_empty_silent_malformed_and_oversized_handshakes` |
| 32 Lock modes disagree | `lock_moves_only_after_the_commit_when_the_leader_dies_twice_during_a_revocation` |
| 33 Lock never granted | `clients_that_connect_and_close_during_failovers_leave_no_lock` |
| 34 Deadlock | `creates_renames_and_removals_of_32_clients_in_nested_directories_do_not_deadlock`, `invalidation_does_not_deadlock_with_reads_writes_faults_and_renames`, `operation_on_contended_names_keeps_their_inodes_between_its_requests`. `readdir` into a mapped file cannot deadlock: the kernel copies the entries after the reply, when no lock is pinned |

## Named scenarios

| Scenario | Test |
|---|---|
| A worker dies after half its range | `worker_dies_after_half_its_range` |
| A paused worker returns | `paused_worker_returns_after_its_task_was_redone_and_the_inputs_freed`, and hazard 11 |
| A completion is repeated | Hazard 7 |
| A commit races a cut | `commit_that_races_a_cut_is_rewritten`, `commit_that_races_a_cut_is_refused_and_its_rewrite_applies` |
| Servers but no store | `client_that_reaches_no_store_is_fenced`, `leader_that_cannot_reach_the_stores_steps_down` |
| A paused client returns | Hazard 27 |
| 3,000 trees at 95% | Hazard 18 |
| The hard limit | `at_each_hard_limit_mounts_wait_the_library_retries_reads_continue_and_all_resumes`. The "mount" is a library client with a mount's admission option |
| A full file system | Hazard 19. A 1 GiB store holds 83% user data |
| Old, then empty disks | `each_server_and_store_in_turn_returns_with_an_old_disk_then_an_empty_one` |

Hazards 35 and up are in posix-across-mounts.md. These also have a test on simulated clients:

| Hazard | Test |
|---|---|
| 35 | `idle_locks_above_the_limit_are_released` |
| 36 | `continuous_local_writes_do_not_starve_a_revocation` |
| 37 | `creates_in_a_contended_directory_cause_no_revocations` |
| 40 | `inode_is_open_elsewhere_across_a_failover_until_it_is_closed` |
| 42 | `writeback_during_an_invalidation_is_committed_before_the_release` |
| 48 | `advisory_lock_excludes_others_across_a_failover` |
