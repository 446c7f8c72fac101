# Any user could grow a snapshot mount's memory without a limit

A tester (a model) found it with `operator/snapshot-mount-streams-have-no-memory-limit`. 4,000 open directories added 1,185 MiB to root's process.

**Cause.** Each stream kept a batch of 1,024 entries.

**Rejected on paper.** One name for each stream is still 200 MiB for a process with 524,288 descriptors.

**Fix.** A stream has no state. One table of 32,768 positions, about 12 MiB, maps an offset to the name before it. Without a position, the entries are counted from the nearest earlier one.

**Tests.** The script, and `table_keeps_the_newest_positions_of_each_directory_apart`.

**Cost.** Each name is read twice from the node cache. A stream that pauses for 32,768 other replies reads its directory again up to its offset. Not timed.
