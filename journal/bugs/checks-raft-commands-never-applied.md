# The fuzzers never applied a Raft command

A reviewer, a model, found that they only decoded commands and snapshots.

**Fix.** `mutated_log_applies_without_a_panic_and_equally_after_a_snapshot` takes a valid log of 30 commands, mutates one, and repeats, omits or reorders others. Nothing may panic, a refused command must change nothing,
and a copy that is restored from snapshots must give the same outputs and state. Without the check of a commit's freed blocks, it fails at seed 469.

| Seed | Result | Change |
|---|---|---|
| 422 | A ledger read divided by zero in a state without a cluster map | None. A leader creates the map before it serves, so the test omits that read |
| 72056 | `FreeLeakedBlocks` with too small a length left used bytes that nothing could free | A segment's remaining bytes go with it. See `leak_with_too_small_a_length_leaves_no_used_bytes` |

100,000 cases then passed.

**Not done.** A snapshot with mutated bytes is still only decoded. Applying commands to it would panic, since the state's tables are not checked against each other. Only a file with valid checksums gets that far.

An unreadable sector in a Raft file already makes a server catch up: `file_with_an_unreadable_sector_is_replaced_from_the_other_servers`.
