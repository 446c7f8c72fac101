# A cold read of any chunk but a file's first searched the backlog

A model predicted it as a limit of [the log index filter](storage-lookup-reads-whole-backlog.md). At 199 unmerged trees, reading 100 bytes took 287 block reads in `storage/middle-chunk-lookup-reads-whole-backlog`,
and 266 in `storage/last-chunk-lookup-reads-whole-backlog`. They now take 1 and 2.

**Causes.** A filter has one range of chunks, which spans the file if a tree changes both ends. And a miss of a later chunk opened a cursor up to the end of the file, and so every tree that had appended to it.
That is also why `client_lookup_log_trees` stayed 0.

**Fix.** `ItemFilter::join_filters` keeps up to eight filters for an inode, in a commit summary and for each tree of a view. `limit_chunk_range` ends the cursor's range before it adds a ninth tree.
If over eight trees may hold the first chunk, a lookup comes first, and suffices if it ends within eight trees. The stored encoding is the same.

**Tests.** The scripts, `view_keeps_the_widest_gaps_between_the_chunks_of_a_tree`, and `views_and_key_ranges_match_the_model`, which now checks each filter's sequence.

**Cost.** Up to eight index rows for a file in a commit. Chunks that over eight unmerged trees have overwritten are looked up one by one, without readahead.

**Open.** If each tree changes over eight separate ranges, the narrowest gaps count as changed: 477 block reads in `storage/scattered-chunk-lookup-reads-whole-backlog`.
Exact filters would make every lock grant of a randomly written file as large as its unmerged writes.
