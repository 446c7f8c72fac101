# `getcwd` and `..` missed a rename on a covered mount, and after a fence

A tester (a model) showed it with `names/getcwd-and-parent-are-old`, which is also its test.

It was known as K5. Only a lookup of the new path moves a dentry.

- No path leads to a root that another mount covers. The mount now enters the directory of any process that uses it, and opens the root with `open_by_handle_at`.
  That needs `CAP_DAC_READ_SEARCH`, so **a covered mount of another user keeps the old path**.
- After a reconnection, the mount checked only open directories and the working directories of processes. It now also looks up the cached name of every directory whose use it has reported.

`getcwd` calls no file system method, so it stays old until the mount has rejoined.

Cost: one lookup, in the background, for each such directory after each reconnection.
