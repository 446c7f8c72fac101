# A store panicked when its disk returned old zones

Script: `storage/stale-zone-panics-store`. Found by a tester (a model).

**How it showed.** An old copy of `blocks` was written back under a running store. Compaction failed the assertion that a freed zone is empty.

**Cause.** It trusted the summary on the disk, which was intact but belonged to the zone's previous use.

**Fix.** The summary is used only if the live records that it lists add up to the zone's live bytes. Otherwise the index is scanned. That makes a comparison of generations unnecessary.

**Tests.** The script, and `compaction_ignores_the_summary_of_the_previous_use_of_a_zone`.

**Cost.** The index lock is held while one summary is filtered. Not timed.
