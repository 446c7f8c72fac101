# Small reads and writes of large files

A chunk of 128 KiB was one block with one checksum. So 3,000 reads of 100 bytes made the stores send 330 MiB, and random 4 KiB overwrites wrote 45 bytes for
each byte on each replica. An overwrite or a small append also copied the whole chunk under the client's mutex.

## Options

Only the last was built; the comparison is an argument.

| Option | Against it |
|---|---|
| Chunks of 16 KiB in new files | Eight times the items, ledger entries and store index memory for all data, to help the few files that are used at random |
| The store verifies the block and sends a part | It still reads 128 KiB from its disk, and the client no longer checks what it gets |
| Items keyed by byte offset, of any length | A read needs the item before its offset, which the log index and the item cache cannot find with a point lookup |
| One item for each chunk, with a list of extents and a checksum for each 8 KiB | The item of a full chunk grows from 25 to 89 bytes. Overwritten bytes stay allocated until the chunk is rewritten |

Each block still belongs to one item, so merging and the ledger did not change. A version-1 extent is the same layout without section checksums. It is read
whole, and overwritten in parts like any other.

## Decisions

- **Unwritten bytes stay slices** of the callers' buffers until the commit task joins them into one block. Only neighbours of 4 KiB together are copied at once.
- **A transaction never references a block of an unfinished commit.** It keeps those bytes in memory and writes them again, so the rule for releasing
  blocks stayed as it was.
- **A chunk is rewritten** at 17 blocks, at 65 extents, or when over half of its stored bytes are overwritten. Counting the unwritten bytes toward a limit of
  1.5 times the length was rejected on paper: a sequential overwrite in 4 KiB calls would have read half of every chunk.
- **A failed or slow section read falls back to the whole block**, which already has hedging, corruption reports and repair.
- **Sequential reads are detected by byte.** By chunk, 1 random read in 16 of a 32 MiB file would have counted as sequential and fetched 512 KiB.

## Measurements

Bytes that all nodes of the simulated cluster sent, merging and Raft included (`partial_chunks.rs`).

| Call | Bytes | Times its size |
|---|---|---|
| Cold 4 KiB read at any offset of a 256 MiB file | 12,714 | 3.1 |
| 4 KiB overwrite, a commit for every 64, for each replica | 9,752 | 2.4 |
| The same with a commit for each | 12,603 | 3.1 |

After 40 overwrites of each chunk, the files occupied 1.35 and 1.30 times their length.

`dd` of 1 GiB through mounts on one 32-core virtual machine, in MB/s: the median and the range of three alternating runs. The adapter also changed between these
commits. The medians are lower, but the noise exceeds the differences.

| | 5523b82 | af185ff |
|---|---|---|
| Write and `fsync` | 510 (360 to 520) | 480 (310 to 550) |
| Cold read | 1,140 (710 to 1,190) | 910 (480 to 1,040) |
| Cold read with `O_DIRECT` | 1,160 (750 to 1,210) | 1,070 (790 to 1,320) |

## Open

A reader that takes 4 KiB of every 64 used to get readahead, and now waits for each read.
