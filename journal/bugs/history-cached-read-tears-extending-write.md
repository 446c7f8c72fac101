# A cached read returned a write's new bytes, cut at the old size

**Open.** A tester (a model) showed it with `history/cached-read-tears-extending-write`, in 3 to 4% of the reads on a build of Linux 7.3 that is no longer available. That script is an expected failure that depends on the kernel.

| Kernel, with release 0.5.0 | Torn reads |
|---|---|
| 6.18.44 | 0 of 6,717 |
| Debian's 7.3.11, in an emulated guest | 0 of 1,077, in six runs |

The source of 7.3.11 rules out both suspected orders. `fuse_notify_store` raises `i_size` before it waits for a page, and `filemap_read` reads the size after the page is up to date.
It also has no `fuse_dio_update_attr`, which [a stack on the other kernel](pages-write_reads_as_zeros_after_truncation.md) showed. So that one was patched, and the cause could not be traced.

| If that kernel | Then | Why nothing was built |
|---|---|---|
| Waits for the old last page before a store raises the size | The mount could read the size back after a blocked raise, and set it through `statx` | It does not explain one read that had the old size after the extension had returned, and no kernel here would run that code |
| Reads the size before it fills the page | Only the old contents are a right reply | On a stock kernel that reader would get the new size, and so the padding as data |
