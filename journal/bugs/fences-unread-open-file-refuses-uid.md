# A change of a file that is open but unread makes a replay unclean

Script: `fences/unread-open-file-refuses-uid`, an expected failure. Found by a tester (a model).

**How it shows.** Another node overwrites a file that is only open here, and misses one of this node's changes. The replay refuses the uid.

**Cause.** An open gives the kernel the file's size, from which `filemap_splice_read` and page faults answer without a request. The client logs that like cached pages, and compares the whole inode.

**Fix.** None, and none was built. Comparing only the size would help after an overwrite, but not after an append. It also needs the mount to tell the client when the first page becomes readable, including pages that an earlier open has left.

A second review built nothing either. The size alone needs its own kind of answer in the trace, the earlier answers, the prediction and the checks before each destructive change, and would still refuse the uid after an append.
An unbounded size from the `open` on would cover both, but each first read would then have to restore the size through `statx`.
