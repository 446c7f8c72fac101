# Stores freed blocks that only they knew to be dead

A model found it by reading.

**Cause.** A store records the log's position before it drops a block, but no other store had to. Let a block's three stores stay down after a crash, and all servers start on copies from under 0.5 s before it.
With seven or more stores, the others could confirm that log, which refers to the freed block. A store that had left a placement group dropped its blocks on the same evidence.

| Option | Verdict |
|---|---|
| The leader answers that store's request for the position only when the witnesses have it too | Tried. While two of three stores were failing, the third could not drop the blocks of failed commit attempts, and held 8.4 MB against the limit of 4 MiB in `repeated_commit_attempts_do_not_fill_the_only_writable_store` |
| Blocks count as live if they are live now or in the last witnessed state, like a held view | Unsound. A log can end between the two, after a block's publication and before its free |
| Each read waits for the witnesses, with a timeout | If their syncs are slower than the timeout, nothing is ever freed |
| The leader keeps a copy of the last witnessed state, and answers from it if the current one is not witnessed in time | Chosen. An old answer was already safe, since a deposed leader can give one |

The old answer also lists the clients' segments that have been sealed since without any publication. No log refers to those, which solves the first attempt's failure. Intent segments are excluded: they are never published, but an old log needs their records.
Taking only the segments that were open in the witnessed copy failed that test again, with the same 8.4 MB: the client had allocated them after it.
Adding those that were open in the next copy left 4.2 MB, since four attempts had failed before any store's poll. So the writer is taken from the segment's batch.

**Tests.** `no_published_block_is_freed_before_the_witnesses_have_recorded_that`, which was ignored, and `segment_is_abandoned_only_if_no_version_since_the_earlier_one_refers_to_it`.

**Cost.** A store's poll of a changed ledger waits for a record at the witnesses, and up to 20 ms more, since the leader takes at most 50 copies a second. No call of a client waits for that.
While the witnesses cannot record, stores neither free nor fetch the blocks of later versions, and under a new leader they get no answer at all. Commits wait then too. No format or message has changed.
