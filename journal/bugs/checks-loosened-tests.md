# Tests had been loosened, some after a failure

A reviewer, a model, listed these from the history. A model that wrote none of the changes went through them.

| Change | Finding | Now |
|---|---|---|
| cd84e1b raised the workflows' limits | They were costs of idle commits, which it deleted | Every limit on lock requests and two of the six on time are restored. Three more are 4 to 5% above the measured 77.0, 96.1 and 52.3 ms, against 76, 94 and 53 before. Monitored directories take 63 ms, against 53 |
| f2d03f5 gave a slow shard host 7 s instead of 5 | The added quarter of a lease is documented, and another test needs it | The host must be reported within 5 s, and lose its shards within 2.75 s of that |
| fb364ac allowed 10,000 files before a hard limit | The count depends on the index's encoding, and showed neither an early nor a late refusal | The state must be at a limit at the refusal, and at most three commits may end there |
| 0ef1a7e required only progress above 400 trees | A fixed time was wrong, but one splice in 30 leases was enough | Also at most 30 leases for each 400 trees |
| 001854f changed a suspended read so that it pins its lock | A read under a cached lock pins nothing, so its client need not be fenced | That case has its own test: it delays nobody, nobody is fenced, and it returns the data |
| 5510795 merges before each measured call | It changed no limit. The calls' costs are those without a merge | Unchanged |
| 4f1bbf0 made symlinks instead of files, and took the model test out of the guest | The test needs a Raft frame of 3,000 names, which both make | Unchanged. **The model test still does not run on Linux 6.1** |
| `absent_names_are_released_after_a_listing` got an active lister | That costs 0.06 steps, and an idle one 0.534. The limit was 0.5 | Both run, with limits of 0.2 and 0.6. **The idle case misses its old limit** |
| `posix/appends.rs` accepts `EINTR` | The semantics allow it for writes that the mount cannot identify. Each such test checks the contents after the retry, and one counts the failures exactly | Unchanged |
| `consensus/old-disk-lacks-only-merge` got 500 s instead of 290 | That limits the whole script, whose six attempts with a lease of 30 s take 209 s. The verdict comes from `status` and `fsck`, whose timeouts are unchanged | Unchanged |

## Missing tests

| Mechanism | Test | Planted bug that fails it |
|---|---|---|
| The sync of a free zone's header | `reclaimed_zone_is_durably_free` | No sync |
| The sync of an open zone's header | `generation_is_durable_before_its_first_record_is_written` | No sync |
| A directory's time after its writers stop | `directory_time_from_a_lagging_host_includes_the_uncommitted_changes_of_idle_writers` | Every probed writer counts as active |
| Dropping pages at a local write | `mapping_shows_a_write_that_races_another_mmap`, which existed | No page is dropped |
| The mean time of a shared append | Limits of 340 and 180 ms in `costs/appends.rs`; measured 321 and 165 | Not tried |

The invalidation of attributes after a local write is gone, since the kernel no longer caches them. A sequential test of pages after a local write passed with the planted bug on Linux 7.3, and was not kept.
