# One mapping slows every direct read of its mount

Found by a tester (a model) with `clients/one-mapping-slows-all-direct-reads`, which is also the test.

**Open.** A small read took 841 to 2,588 µs instead of 13 to 16, on a loaded host. That is the cost of [the fix for reads into a mapping](pages-read_into_mapping_lost.md), which starts a thread
for each READ. It was kept, since that bug lost data. Reusing the threads was not tried.

Two fixes were rejected from reading, without a measurement. Reused threads would still read `syscall`, `fdinfo`, `stat` and `pagemap` in `/proc`, at 10 to 30 µs each, which probably exceeds the
test's limit. Skipping processes that did not open the mapped file would lose data again in one that has inherited the mapping or received the descriptor.
