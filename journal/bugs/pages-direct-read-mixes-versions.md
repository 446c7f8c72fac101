# One `O_DIRECT` read returned bytes of two versions

A tester (a model) found it with no fault: one node alternately writes 1,024 equal bytes and truncates to 512, and a read of 4,096 returns 512 bytes of one write and 512 of the next.

**Cause.** A read-only descriptor had no `FOPEN_DIRECT_IO`, so its `O_DIRECT` reads ran in `generic_file_read_iter`. After a short READ, that continues through the page cache unless the position has reached `i_size`.

| Option | Outcome |
|---|---|
| `FOPEN_DIRECT_IO` for an open with `O_DIRECT` | Kept from Linux 6.6, since it also saves a request. It misses `F_SETFL`, which sends none, and older kernels, where it forbids shared mappings |
| Fail the READ of the continuation | Not built: the page may be cached already |
| **Keep `i_size` at the end of a short reply** | Kept (`file_cache/short_reads.rs`). The reply is sent only while the kernel's size is no larger, and the next change or release waits for its thread. Otherwise the read is repeated |

**Test.** `posix::contents::short_direct_read_returns_one_version` has both kinds of descriptor, and a local and a remote writer. At 0a3338e it failed in its second round.

**Cost.** A short read through such a descriptor restores the size, and the next local change probes the readers.
