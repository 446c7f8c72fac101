# The history checker required more atomicity of a cached read than is promised

`kernel_caches_are_coherent_with_the_default_lease` once reported `CorruptData`, at a load average of 400. A read of a 300 KiB file that other threads overwrite had taken 304 ms.

**Cause.** The workload reads through `O_RDONLY`, which is atomic only within a page, and compared the whole file with one write. Its message showed only the intact first page, so it is inferred that the others were from another write.

**Fix.** Every page now has its own header and checks by itself. If the pages of a read through a mount differ, each value must be linearizable during that read.
A stale, zeroed, misplaced or torn page still fails, and the message names it. Library reads and immutable files must still match as a whole.

**Tests.** `only_whole_pages_of_a_read_that_is_not_atomic_may_differ` and `pages_of_one_read_differ_only_if_it_overlaps_a_write`.

**Two gaps that it left.** A value that another client had read in only some pages did not count as committed; now it does (`page_that_another_client_has_read_shows_that_earlier_changes_are_committed`).
No test then read a mount atomically across pages; `history/direct-read-is-atomic-across-pages` does, and fails if each write is split.

**Cost.** A workload directory that an earlier build has written reads as corrupt.
