# A cold read of a file's middle searches every tree that changed both of its ends

Open. A model predicted it as a limit of [the log index filter](storage-lookup-reads-whole-backlog.md).
In `storage/middle-chunk-lookup-reads-whole-backlog`, reading 100 bytes takes 287 block reads at 199 unmerged trees. It takes 1 if those trees changed another file.

**Cause.** A filter has one range of chunks, which then spans the file. No fix was attempted.

**Test.** Its first version passed, since `client_lookup_log_trees` stays 0 for this read. Why was not traced. It now counts `block_reads`.
