# One mapping slowed every direct read of its mount

Found by a tester (a model) with `clients/one-mapping-slows-all-direct-reads`, which is also the test.

A small read took 841 to 2,588 µs instead of 13 to 16, on a loaded host. [The fix for reads into a mapping](pages-read_into_mapping_lost.md) started a thread for each READ.

The mount now compares the buffer with [the caller's cached mappings](pages-read_from_another_mount_into_mapping_lost.md), and starts that thread only if they overlap, or for
a `readv` by a process that has such a mapping. On a loaded host, a read took 29 µs without a mapping and 40 µs with one.
