# A writeback overwrote a later mtime

Found by a tester (a model) with `programs/mapped-store-overwrites-mtime`, which is also the test. The writeback at `munmap` undid a `utime`, and made the file newer than one derived from it.
The pages are now written back before a change of the mtime, and before their process opens another file for writing.
[The account of `rename`](pages-renamed_file_lacks_mapped_stores.md) has the mechanism, its cost and its limit.
