# The unbounded size reached the kernel's checks of `ftruncate` and `copy_file_range`

Script: `programs/unbounded-size-breaks-range-checks`, by a tester (a model). It still fails, for `copy_file_range`.

**Fixed: `RLIMIT_FSIZE`.** After another node's change, the kernel took every `ftruncate` and `fallocate` for a shrink and skipped the limit. The mount now compares a true growth with the caller's limit,
and sends `SIGXFSZ` and `EFBIG` itself (`files/size_checks.rs`). That costs a read of `/proc` for each resize. The test is `posix::sizes::file_size_limit_applies_to_a_resize_after_a_remote_change`.

**Open: a copy within one file.** `generic_copy_file_checks` shortens the length to `i_size` and then refuses overlapping ranges. With the unbounded size a length that reaches past the end is not shortened,
so the call fails with `EINVAL`, without effect and before any request. Only the true size would pass that check. Keeping it true means [announcing each change](../kernel-file-cache.md) to every node that has
the file open, which makes writers wait for idle and stopped readers.
The check takes no lock of the inode, so the [proof for `statx`](programs-statx-returns-unbounded-size.md) applies: a size that is too small gives a false end of file, and one that is too large this error.
