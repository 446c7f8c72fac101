# `FALLOC_FL_ZERO_RANGE` and a cached read waited three leases

Script: `known/k26-zero-range-stalls-cached-read`. It was a known defect, which a tester (a model) reproduced.

**Cause.** After the reply, the caller of `fallocate` waits for the pages of its range while the kernel refuses every size. A READ that had locked one waited for a restoration.

**Fix.** Only a page with padding needs the true size. A READ that has waited 100 ms after a resize, or in the way of a write, is answered without it if all its pages are inside the file. Otherwise, if it is a readahead,
it fails, and the kernel requests single pages (`CacheHandle::admit_without_size`).

**Open.** If the zeroed range includes a partial last page, and the reader locks that page again before the `fallocate` does, both still wait. Answering would return its padding as data, and an error would reach the reader.

| Option for that case | Outcome |
|---|---|
| `EOPNOTSUPP` while the size is unbounded | Rejected: it would fail a call that works today, after every remote change and without any reader |
| Restore the size in the GETXATTR that precedes FALLOCATE | Not built: `S_NOSEC` suppresses that request until the kernel next applies attributes |

**Test.** The script. `known/k26-zero-range-stalls-partial-page` shows the open case, in 3 of 3 runs.

**Cost.** Both calls wait 100 ms for each page that the reader locks first.
