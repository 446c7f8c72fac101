# Review of the tests that changed between 1547cb90 and 89855a0a

A model that wrote none of these changes read them, and ran no test. The figures are their authors'.

**No limit, timeout, workload or seed was loosened, and no test was removed.** One scenario covers less than before.

| Existing test | Change | Verdict |
|---|---|---|
| `locks/unlock-waits-for-other-users-mapping` | Its helpers moved to `fixture/lock_rates.py`, and it now runs on tmpfs | **Narrower.** The limit of 20x and the workload are the same, and it still fails at 1547cb90 (2,071 against 21 locks a second). But an unlock still commits the pages of an earlier periodic writeback, and tmpfs hides that wait for the disk |
| `expected-failures.txt` | Six scenarios left it: that one, and five whose scripts are unchanged | Stricter |
| The same | `locks/lock-of-two-nodes-waits-for-other-users-mapping` entered it | A new scenario for the rest of that bug, listed in the known issues |
| `hand_offs_stay_within_their_lock_requests` | `rm -r`: 1 request instead of 3, and 18 ms instead of 24 | Stricter |
| `no_published_block_is_freed_before_the_witnesses_have_recorded_that` | No longer ignored. It also asserts the free after a witness returns | Stricter |
| `witness_model` | A third test, with its own property | The two old tests keep their states and properties |
| The lock table's tests, and the stores' mock leader | Literals have the new fields `spare_range_count` and `witness_lists` | As strict |
| `replays::mapped_pages` | A helper was extracted | As strict |

Every new test asserts a result. These have a margin worth knowing:

| New test | Margin |
|---|---|
| `removal_of_a_short_lived_directory_revokes_only_its_walkers` | 0.70 revocations against a limit of 0.78, the thinnest. Its clock is simulated and its workload is seeded |
| `fences/walk-locks-time-of-active-directory` | One `mkdir` must take at most 5 s of real time, and took 11 s with the bug. A stall of the host can fail it |
| `open_file_shows_each_new_call_and_is_replaced_after_its_thread_has_exited` | Three loops have no timeout. If `/proc/TID/stack` is unreadable, as without root, it spins until the runner ends it |

A search for repeated code found six pairs. Five are boilerplate or field lists. `create_unrestricted_credentials` is in both the library's tests and the simulation, and the former copy was only moved.
