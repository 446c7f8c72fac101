# A reader that had lost its shared lock read a later version

Scripts and tests: `clients/lost-lock-reads-new-version` and `clients/lost-lock-maps-new-version`, an expected failure. Found by a tester (a model). `sendfile` returned the next holder's data, and one SQLite read transaction saw half of a transfer.

**Cause.** Another job on that node filled the page cache, which all descriptors of a file share. `filemap_splice_read` and `filemap_map_pages` use cached pages without a request.

**Fix.** While a handle that lost a lock is open, new handles of its file use direct I/O, so their `read` calls cache nothing. That needs Linux 6.6. **Cost.** Those reads are not cached.

**Open** if the other job maps the file, or had opened it before. Its faults must fill the same pages. Failing them would kill a job that lost nothing with `SIGBUS`. So would a new generation of the inode, for which `fuse_iget` marks the old one bad.
