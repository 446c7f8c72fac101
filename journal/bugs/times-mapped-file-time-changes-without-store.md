# Reading a mapped file changed its times

Found by a tester (a model) with `times/mapped-file-time-changes-without-store`, which is also the test. `tar` exited with 1, since its own read caused the writeback that set the times.
`stat` now writes the pages back first. [The account of `rename`](pages-renamed_file_lacks_mapped_stores.md) has the mechanism and its cost.
