# The store's disk layout

A store takes blocks of 100 bytes to 256 KiB from thousands of interleaved segments. Log tree blocks die together within seconds;
main leaves and file data live long and die one by one. A commit should cost one sequential write and one `fdatasync`, a free must
need no space, and a restart must not read the data.

## Options

Only the last was built; the others were rejected on paper.

| Option | Problem |
|---|---|
| A file per segment | One sync per writer, each an append (379 µs against 78 µs for an overwrite on the idle host). No partial frees |
| An embedded B-tree | Copy-on-write pages for every commit, and deletes need space |
| An extent allocator with a journal | No compaction, but scattered writes plus a journal write per commit, and small holes cannot take large blocks |
| **A log of zones with compaction** | Copies survivors, many times over when nearly full |

- Frees are not stored, because the ledger already has them and a store reads it at each start.
- The first small write into new space is padded with 256 KiB of zeros, so later ones overwrite. Zeroing whole zones in the
  background would put megabytes into some commit's sync. The gain of the padding has not been measured by itself.
- Compaction has its own open zone, so survivors are not mixed with log blocks again. In the background it takes zones that are at
  most half live. After 40 s of `churn` the data directories had 137 to 144 MiB for 68 MiB of blocks.
- The index takes 16 bytes per block. Sorted vectors grow by a quarter, not by doubling.
- After a crash the *older* of two copies wins. Otherwise an interrupted compaction leaves live blocks in both zones, and a full
  store has no zone left to compact into. The crash test fails if the newer wins.

## Measurements

`examples/store_benchmark.rs`: one store, ext4, TLS on loopback, library clients in the same process. Seven runs on a shared 32-core
host at load average 34 to 81, where a synced 4 KiB overwrite by `dd` took 2.4 to 2.5 ms and `dd` streamed 318 to 913 MB/s. The
figures are lower bounds and must be repeated on an idle host.

| Workload | Result |
|---|---|
| 1 client, one 2 KiB block per flush | p50 0.5 to 4.0 ms, one sync each |
| 200 clients, four 2 KiB blocks per flush | 20,000 to 44,000 blocks/s, 240 to 310 blocks per sync |
| 20 clients, 2,000 blocks of 64 bytes per flush | 730,000 to 960,000 blocks/s |
| 1 client streaming 128 KiB blocks | 112 to 199 MB/s, 1.7 MB per sync |
| Restart with 10.4 million blocks, 4 GB, warm page cache | 1.5 to 2.7 s; 306 MB peak RSS for the whole benchmark |

Streaming is well below the disk. The likely cause, not yet profiled: one thread copies, writes and syncs in turn, and a writer has
only 4 MiB in flight. Overlapping the next write with the sync is the first thing to try.

Reads first all went through the blocking thread pool, on the guess that a thread switch was cheap next to TLS. It was not. Trying
`preadv2(RWF_NOWAIT)` on the connection's task first changed cached reads as follows:

| | Thread pool (3 runs) | `RWF_NOWAIT` first (4 runs) |
|---|---|---|
| 1 client | 4,400 to 6,500 reads/s | 18,200 to 20,000 |
| 200 clients | 9,000 to 13,800 | 16,900 to 44,300 |

## Attempts to shorten a commit

A small commit took about 5 ms, against 78 µs for a direct overwrite and sync on the idle development host. The guess was that the store's write path
was at fault. It was not, and the path is unchanged. All figures are single runs on a quiet 32-core EPYC virtual machine with Linux 6.18 and ext4.

A C program that overwrites 4 KiB and syncs; median in µs:

| | Buffered, `fdatasync` | `O_DIRECT`, `fdatasync` | `O_DIRECT` and `O_DSYNC` |
|---|---|---|---|
| 1 process | 138 | 132 | 125 |
| 1 process, 2 ms between writes | 297 | 301 | 306 |
| 6 processes, like three stores and three servers | 339 | 376 | 385 |

`bench fsync`, 1 s on one mount and 3 s on 24, without link-time optimization:

| Variant | `fsync` p50 on 1 mount, ms | On 24, ms | Files/s on 24 | CPU seconds: stores, servers |
|---|---|---|---|---|
| Unchanged | 2.39 | 3.67 | 3,711 | 7.3, 10.7 |
| No zero padding | 2.51 | 3.82 | 3,796 | 7.2, 10.8 |
| Write and sync on the thread that received the request | 2.29 | 3.59 | 3,775 | 7.6, 11.4 |
| 2 runtime threads per store instead of 8 | 2.21 | 3.64 | 3,679 | 6.6, 10.9 |
| 1 per store | 2.54 | 3.62 | 3,646 | 5.1, 10.7 |
| 1 per server instead of 4 | 2.44 | 3.70 | 3,627 | 7.0, 6.9 |
| 1 per mount instead of 2 | 2.18 | 3.38 | 4,026 | 7.7, 11.6 |
| Bound: the stores skip their syncs | 1.81 | 2.52 | 4,542 | |
| Bound: the servers skip theirs too | 1.59 | 1.89 | 5,312 | |

So half of a commit is two syncs on a shared disk. The other half remains without any sync, and is presumably the chain of thread wake-ups. A third of a
store's CPU time for small writes is due to its runtime threads, which `--runtime-threads 1` saves. The defaults stayed, because streaming needs the threads
for TLS: a store uses 1.6 CPU seconds per GB, and a mount 3.5.

## Streaming

A 4 GiB file ran at 313 to 478 MB/s, no faster than on MooseFS. Of six new runs, five reached 495 to 542 MB/s. The other reached 335 MB/s, with twice the
CPU time in the stores. It was the first to fill 12 GiB of page cache, so the likely cause is the first use of the virtual machine's memory.
Comparisons now touch that memory first, for every system.

| Variant, one run each | Write, MB/s | Read, MB/s |
|---|---|---|
| Unchanged | 542 | 1,196 |
| A 32 KiB buffer below rustls, whose reads start at 4 KiB (commit eea5662, removed) | 335, 526 | 1,210, 1,138 |
| That, and `POSIX_FADV_DONTNEED` after each large sync | 530 | 422 |
| That buffer, and 32 MiB in flight instead of 8 | 495 | 1,137 |
| The same with 16 MiB per sync instead of 4 | 498 | 1,156 |

Three C processes write 938 MB/s each through the page cache, and 557 with `O_DIRECT`. So the disk is not the limit either. The mount keeps two cores
busy, mostly encrypting and sending three copies.

## Planted bugs

The tests caught: no sync of records, no sync at start, accepting a torn record, the newer copy winning, dropping under a stale
map, accepting a stale epoch, and acknowledging at one replica. They did not catch removing the sync after a zone's header is marked
free, or the one after it is marked open. [Two later tests](bugs/checks-loosened-tests.md#missing-tests) do.
