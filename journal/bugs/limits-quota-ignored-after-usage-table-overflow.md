# Quotas lapsed after the usage table had overflowed

A tester (a model) found it with `limits/quota-ignored-after-usage-table-overflow`. With over 262,144 owners, a uid with a limit of 100 inodes created 3,000.

**Cause.** A table that has overflowed took no further id, and unknown usage counts as zero.

**Rejected on paper.** A full recount for each such `quota set` would suspend every other limit for its duration.

**Fix.** From version 6 each owner with a limit has an entry. At the overflow that entry is exactly zero. For a later limit the leader counts that owner alone, and `quota set` waits for it. The finalization does the same for existing limits.

**Tests.** The script, which now also sets a limit after the overflow; `owner_with_a_limit_is_counted_after_an_overflow`; `upgrade_adds_the_limited_owners_that_did_not_fit`.

**Cost.** After an overflow, a limit for an unknown owner reads all inodes once.
