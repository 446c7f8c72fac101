# A read of an often appended file searched the whole backlog

A tester, a model, found it with `storage/lookup-reads-whole-backlog`. After appends in 3,000 unmerged log trees, a cold read of the file's first bytes read all 3,000, one after another.

**Cause.** The log index had one unit for an inode, its xattrs and all its chunks. A lookup of a chunk that no log tree has therefore read every tree that changed the inode.

**First attempt.** A lookup reads the trees concurrently, in batches that grow to 128. It stays, but the cost still grew with the backlog.

**Fix.** Each inode run of a commit summary has an `ItemFilter`: one integer that says whether the commit has xattrs or append receipts, and which range contains its chunks. Lookups and scans skip the trees whose filter does not match. The script now reads 0 trees at each backlog.

- A separate index unit for chunks would have needed a new table and a migration of the snapshots. The filter takes the fingerprint column instead, which versions 1 and 2 left 0 in inode rows. Filter 0 matches every item, so old snapshots and old Raft entries keep their meaning.
- The range is rounded outward to at most three aligned blocks. Otherwise each commit of scattered writes could add a row, without a bound.
- A view joins the rows of one inode and tree. Adjacent inodes whose ranges start at chunk 0 share a filter, so that creates and deletes keep their runs.

**Tests.** The scenario; `filters_select_the_trees_of_a_chunk_and_those_of_older_format_versions`; and `views_and_key_ranges_match_the_model`, which now checks that no filter hides an item.

**Cost.** Format version 3 has two more kinds of summary entry. The index has a row for each distinct filter of an inode in a tree, instead of one.

**Limit.** A filter has false positives. See [the other chunks](storage-middle-chunk-lookup-reads-whole-backlog.md). A lookup of one xattr reads every tree that changes another.
