# The periodic writeback killed the holder of a write lease

Found by a tester (a model) with `clients/periodic-writeback-breaks-file-lease`, which is also the test.

A regression from [that writeback](pages-renamed_file_lacks_mapped_stores.md), which opens the file. If `/proc/locks` shows a write lease, a notification now drops the pages instead.
The first attempt used a full invalidation and still failed, since its TLB barrier opens the file too.

Cost: a read of `/proc/locks` at most every 250 ms. **Not covered:** a lease that is younger than that, and the `IN_OPEN` events of an idle mapped file.
