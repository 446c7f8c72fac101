# An idle descriptor that has lost a lock fails other processes' stores through mappings

Script and test: `clients/idle-lost-lock-fails-other-mappings`, an expected failure. It is the cost of [refusing the stores of a process that lost its lock](clients-lost-lock-mapped-store-overwrites.md).

**Cause.** All mappings of a file share its pages. Linux's `fuse_page_mkwrite` sends no request, and `fuse_write_file_get` picks any mapped handle for the writeback. So the mount cannot tell whose store a page has.

The same applies to any other file that the holder or a descendant [had opened `O_RDWR` first](clients-descendant-fails-unrelated-mapping.md).

**Open.** Accepting such a writeback would let the former holder overwrite synced data. Exempting a holder that `/proc` shows without a mapping was not built: SQLite's idle connections have one.
