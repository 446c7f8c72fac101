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

## Planted bugs

The tests caught: no sync of records, no sync at start, accepting a torn record, the newer copy winning, dropping under a stale
map, accepting a stale epoch, and acknowledging at one replica. They did not catch removing the sync after a zone's header is marked
free, or the one after it is marked open.
