# A reader that had lost its shared lock read a later version

Scripts and tests: `clients/lost-lock-reads-new-version`, and the expected failures `clients/lost-lock-maps-new-version` and `clients/lost-lock-sends-prefetched-version`. Found by a tester (a model). `sendfile` returned the next holder's data, and one SQLite read transaction saw half of a transfer.

**Cause.** Another job on that node filled the page cache, which all descriptors of a file share. `filemap_splice_read` and `filemap_map_pages` use cached pages without a request.

**Fix.** While a handle that lost a lock is open, new handles of its file use direct I/O, so their `read` calls cache nothing. That needs Linux 6.6. **Cost.** Those reads are not cached.

**Open** if the other job maps the file, prefetches it, or had opened it before.

**Failed attempt.** Every READ that fills pages failed while the file had a handle that lost a lock. The other job, which had lost nothing, then died of `SIGBUS` in its first query. Its stores would fail too, which the promises allow only beside an `O_RDWR` descriptor.

**No complete fix exists in FUSE.** Take two read-only mappings of one file from before the fence, of which one descriptor loses a lock. The other's faults must succeed, so its pages enter the inode's only `address_space`.
`fuse_file_vm_ops` has `filemap_map_pages` and `filemap_fault`, and `fuse_splice_read` calls `filemap_splice_read`. They use a cached page without a request, and no notification addresses one open file.

| Option for descriptors that are opened later | Outcome |
|---|---|
| Fail their `mmap`, so that SQLite falls back to `read` | `fuse_file_mmap` sends no request. It refuses a direct handle's shared mapping only for a whole connection |
| A new generation of the inode | `fuse_iget` marks the old one bad, which fails every older descriptor |
| A second node id | Not built. The file would have two page caches on one node, which nothing keeps coherent |
| Fail only readahead, for `POSIX_FADV_WILLNEED` | Not built. A READ does not show whether it is readahead, and the failure of a fault's READ raises `SIGBUS` |
