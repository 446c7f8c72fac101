# After a failed write, a store exited at every start

Script: `core/write-error-prevents-store-restart`. Found by a tester (a model), on Linux 7.3.

**Cause.** The failed range stayed unreadable, [as for the servers](core-write-error-makes-servers-discard-logs.md), and had more than the 64 pages that a start tolerated.

**Fix.** Only pages in zones with an unreadable header count toward that limit. The limit had also kept the store from overwriting what may become readable, so such zones are now protected: see [damaged-disks](../damaged-disks.md).

**Tests.** `core/unreadable-log-tails-prevent-restart`, since the script does not fail on Linux 6.18; `storage_starts_with_an_unreadable_range_of_unacknowledged_records`.
`start_fails_if_most_of_a_zone_is_unreadable` pinned the limit. `zone_with_unreadable_pages_is_not_overwritten` has the same pages and asserts that no block is lost.

**Cost.** One more header read for each unreadable page.
