# A read of an often appended file searches the whole backlog

**Still open.** A tester, a model, found it with `storage/lookup-reads-whole-backlog`. After appends in 3,000 unmerged log trees, a cold read of the file's first bytes read all 3,000, one after another.

The log index has one unit for an inode, its xattrs and all its chunks. A lookup of a chunk that no log tree has therefore reads every tree that changed the inode.

A lookup now reads the trees concurrently, in batches that grow to 128. That is calculated to take about 50 sequential tree reads for 3,000 trees. It still reads every tree, so the script, which counts them, still fails.

A full fix indexes chunk ranges separately. That changes the commit summaries in the Raft log, the log index in the snapshots, and the views, and was not attempted.
