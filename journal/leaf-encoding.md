# Leaf encoding

## Problem

An empty file is an inode item and an entry item, about 150 bytes uncompressed. Two billion items would take 150 GB per
replica, and merging rewrites whole leaves. The target is 25 to 40 bytes per file. Every commit encodes leaves and every cold
lookup decodes one, so the encoding must also be cheap.

## Design

- Fields go to columns, each predicted from the previous item ([layout](#the-layout-in-format-versions-1-and-2)). This alone gives 27.5 bytes per file.
- Time deltas are close to random, so they bypass zstd. So does a value in which 64 sampled bytes have at least 49 distinct values.
- A decoded leaf is two allocations: the bytes, and 16 bytes per item of offsets and sequence. A lookup copies its one value, so an
  item cache never pins a leaf.

## Measurements

`cargo run --release -p logmerge-btree --example leaf_encoding`, with `node/compression.rs` edited for each variant.
The data is synthetic, 60,000 files per set. Every file has three distinct nanosecond timestamps.

| Data set | Contents |
|---|---|
| Pipeline | Task directories of 20 empty files with Nextflow's names |
| SharedSamples | Sample names from 600 writers in one directory |
| SharedHex | 32 random hex digits from 600 writers in one directory |
| PipelineWithData | Pipeline, with 1 KiB of random data per file |

### Stored bytes per file

Parents and directories are included.

| Data set | Leaf KiB | Uncompressed | lz4 | zstd -1 | **zstd 1** | zstd 3 |
|---|---|---|---|---|---|---|
| Pipeline | 4 | 29.1 | 24.7 | 23.7 | 22.7 | 22.5 |
| Pipeline | 16 | 27.5 | 16.6 | 16.5 | 15.8 | 15.5 |
| Pipeline | 64 | 27.0 | 14.4 | 14.2 | 13.5 | 13.4 |
| SharedSamples | 4 | 38.6 | 29.5 | 27.7 | 26.5 | 26.0 |
| SharedSamples | 16 | 36.9 | 24.9 | 23.0 | 21.5 | 21.0 |
| SharedSamples | 64 | 36.5 | 23.7 | 21.9 | 20.3 | 19.8 |
| SharedHex | 4 | 50.2 | 49.4 | 49.4 | 37.4 | 37.6 |
| SharedHex | 16 | 48.3 | 45.7 | 45.6 | 33.0 | 33.1 |
| SharedHex | 64 | 47.8 | 45.0 | 44.9 | 32.2 | 32.2 |
| PipelineWithData | 4 | 1078.8 | 1074.4 | 1073.4 | 1072.5 | 1072.4 |
| PipelineWithData | 16 | 1060.4 | 1049.3 | 1049.1 | 1048.5 | 1048.2 |
| PipelineWithData | 64 | 1056.9 | 1041.2 | 1041.0 | 1040.3 | 1040.1 |

### Build, ns per file

`insert_items` into an empty in-memory tree: copying, encoding, compression and checksum, on one core. Each range covers three
alternating runs, each the best of seven. The 32-core host was shared (load average up to 28), and runs of one binary differ by up to
1.8x, so smaller differences mean nothing. That is also why "uncompressed" sometimes appears slower than lz4.

| Data set | Leaf KiB | Uncompressed | lz4 | zstd -1 | **zstd 1** | zstd 3 |
|---|---|---|---|---|---|---|
| Pipeline | 4 | 712-806 | 544-681 | 528-829 | 659-1121 | 782-1217 |
| Pipeline | 16 | 624-737 | 445-567 | 464-549 | 492-846 | 766-1144 |
| Pipeline | 64 | 633-669 | 408-426 | 376-668 | 431-741 | 628-1112 |
| SharedSamples | 4 | 732-1134 | 762-985 | 822-926 | 928-1401 | 1140-1371 |
| SharedSamples | 16 | 807-1111 | 728-926 | 765-1033 | 802-1287 | 949-1231 |
| SharedSamples | 64 | 802-1100 | 784-918 | 748-1011 | 779-1196 | 849-1308 |
| SharedHex | 4 | 745-1150 | 770-986 | 805-1040 | 884-1385 | 1014-1246 |
| SharedHex | 16 | 692-961 | 718-921 | 732-1043 | 984-1245 | 956-1443 |
| SharedHex | 64 | 690-1131 | 724-882 | 709-948 | 748-883 | 774-1242 |
| PipelineWithData | 4 | 1613-2079 | 1669-1830 | 1669-2118 | 1882-2439 | 2038-2854 |
| PipelineWithData | 16 | 1462-1876 | 1332-1478 | 1314-1574 | 1384-1954 | 1662-3466 |
| PipelineWithData | 64 | 1319-1650 | 1319-1826 | 1221-1550 | 1300-1892 | 1462-1932 |

### Decode, ns per file

A cursor over the whole tree, checksum included.

| Data set | Leaf KiB | Uncompressed | lz4 | zstd -1 | **zstd 1** | zstd 3 |
|---|---|---|---|---|---|---|
| Pipeline | 4 | 137-143 | 91-146 | 94-154 | 202-288 | 198-318 |
| Pipeline | 16 | 89-112 | 68-113 | 71-96 | 96-144 | 131-267 |
| Pipeline | 64 | 94-104 | 59-68 | 65-120 | 74-113 | 101-176 |
| SharedSamples | 4 | 83-137 | 94-132 | 117-136 | 152-230 | 157-236 |
| SharedSamples | 16 | 93-105 | 69-101 | 89-140 | 102-155 | 106-160 |
| SharedSamples | 64 | 85-97 | 63-96 | 80-125 | 87-131 | 89-138 |
| SharedHex | 4 | 85-153 | 90-135 | 94-149 | 160-230 | 159-237 |
| SharedHex | 16 | 64-96 | 69-102 | 69-109 | 126-153 | 118-183 |
| SharedHex | 64 | 58-94 | 59-90 | 61-95 | 81-108 | 86-133 |
| PipelineWithData | 4 | 389-675 | 420-454 | 405-594 | 530-779 | 449-820 |
| PipelineWithData | 16 | 304-409 | 241-264 | 232-346 | 275-452 | 295-420 |
| PipelineWithData | 64 | 213-303 | 196-329 | 184-276 | 210-326 | 204-324 |

### The incompressibility test by itself

PipelineWithData at zstd 1:

| Leaf KiB | Build ns/file with the test | Without it | Bytes/file with | Without |
|---|---|---|---|---|
| 4 | 1882-2439 | 3527-4899 | 1072.5 | 1072.5 |
| 16 | 1384-1954 | 2093-3025 | 1048.5 | 1048.5 |
| 64 | 1300-1892 | 1565-2084 | 1040.3 | 1043.2 |

The gain is clear only at 4 KiB, which is the size of log leaves.

## Decision

zstd level 1. On pipeline names lz4 is only 5% larger and decodes about a quarter faster, but it has no entropy coder: hex names
take 45.7 bytes against 33.0, which misses the target. Level 3 saves at most 0.5 bytes. Decoding a 16 KiB leaf (about 105 files)
takes 10 to 15 µs, well below a network round trip. 64 KiB leaves would save 1 to 2 bytes per file, and make each cold lookup and
each scattered delete handle four times the items.

## After nine files in ten are deleted

`bench populate --items 500k`, then `bench scattered-delete --rounds 9 --share 0.1`, left 43.7 bytes per remaining file, 3.0x the 14.7
before. The target is 2x. We suspected unfolded leaf deltas and underfull nodes. Both guesses were wrong: the final tree had no edits,
because a round that deletes a tenth overflows every delta, and its leaves were 99.4% full.

We read the trees of one run (250,000 files) from a store's `blocks` file, and encoded their leaves again with a throwaway model of the
codec, whose totals are within 0.1 bytes per file of the stored leaves. "Before" is the first 50 leaves. For this table each compressed
column is its own zstd block. Figures are bytes per file that exists.

| Share | Before | After | After, with the changes below |
|---|---|---|---|
| Keys: names and inode numbers | 2.3 | 20.6 | 15.7, of which 7.3 are hex digits |
| mtime and atime | 8.9 | 8.9 | 8.9 |
| ctime of files and directories | 2.2 | 6.0 | 4.5 |
| Directory times | 0.2 | 3.1 | 2.6 |
| Entries' inode numbers | 0.3 | 2.0 | 1.8 |
| Attributes | 0.3 | 1.5 | 0.4 |
| Item headers | 0.3 | 1.3 | 1.3 |
| Leaf headers and parents | 0.2 | 0.4 | 0.4 |

The directories' items, encoded alone, take 1.6 bytes per file before, 18.0 after, and 13.8 with the changes. The predictors assumed
long runs of files. With two files a directory, each prediction alternated between a file's value and a directory's.

| Variant (model, leaves only) | Before | After | Kept |
|---|---|---|---|
| Unchanged | 14.45 | 43.5 | |
| Fold all deltas and repack all leaves | 14.45 | 43.5 | No |
| A zstd block for each column | 14.51 | 43.5 | No |
| zstd 6 / zstd 19 | 14.38 / 14.32 | 41.9 / 40.8 | No |
| Directory times predicted from each other | 14.39 | 41.0 | Yes |
| And 16 or more hex digits packed two per byte | 14.22 | 38.7 | Yes |
| And inode keys as gaps, and a first entry's inode number relative to its directory | 14.09 | 36.3 | Yes |
| **And directory attributes predicted from the previous directory** | **14.00** | **35.3** | Yes |
| And a column for names, a block for each column, repacking and zstd 19 | 13.94 | 34.0 | No |

Variants that keep the stored format gain 6% at most, so the changes use an unused value format and unused header bits. Earlier
leaves decode as before; an earlier binary cannot read the new ones. The tables under "Measurements" predate this.

On a local cluster, one run each:

| | Old encoding | New encoding |
|---|---|---|
| Bytes per file, before / after the deletes | 14.7 / 43.7 (3.0x) | 14.3 / 35.6 (2.5x) |
| Merge bytes written per delete, default `scattered-delete` on 2 million items | 1,113 | 1,098 |
| SharedHex, 16 KiB leaves, bytes per file | 33.0 | 29.7 |
| User CPU seconds of the `leaf_encoding` example, two simultaneous pairs on a loaded host | 8.7, 9.4 | 8.7, 8.6 |

The target is still missed: 2x is 28.5 bytes, and the times and random digits alone take 23.3. Bit-packing the times would shrink both
trees, so it would help the ratio little.

## The entropy floor, and name templates

The workload's random draws bound any encoding. Figures are bytes per existing file, for 240,000 files before and 24,000 after.

| Information | Before | After |
|---|---|---|
| mtime and atime: 59.8 bits for 99 files in 100 | 7.40 | 7.41 |
| Directory names, in inode order: 120 bits each | 0.75 | 7.50 |
| Sample numbers: 26.6 bits for each directory that still has an output | 0.17 | 1.19 |
| Which files remain | 0 | 0.59 |
| **Exact lower bound** | **8.3** | **16.7** |
| ctimes, estimated from a histogram of their deltas for each inode gap | 1.64 | 2.88 |
| Directory times, likewise; these depend on how long the deletes take | 0.08 | 2.15 |
| **Estimated floor** | **10.0** | **21.7** |

So the information itself grows 2.2x, and an ideal encoding misses the target. Twice our own 14.0 is 28, which is above the floor: 2x
is not impossible, but needs an encoding that wastes a smaller share after the deletes than before.

We dumped both trees' items and modelled the codec again. The model gives 14.14 and 35.60 bytes where the cluster had 14.24 and 35.64.

| Variant, each added to the previous | Before | After | Ratio | Kept |
|---|---|---|---|---|
| Unchanged | 14.14 | 35.60 | 2.52 | |
| No byte for unchanged attributes or for a directory time's key; 16-bit inode gaps; no lengths for hashes | 14.04 | 34.69 | 2.47 | All but the last |
| **Name templates**: an earlier name of the leaf with another number, and the same inode offset | 13.91 | 31.52 | 2.27 | Yes |
| Inode keys predicted from the entries that name them | 13.89 | 30.65 | 2.21 | Yes |
| A column for names, raw inode deltas for hashes, three zstd blocks | 13.94 | 30.45 | 2.18 | No |
| ctime predicted from the inode gap | 13.84 | 29.85 | 2.16 | No: only a benchmark creates files at a constant rate |
| Entries that refer forward to their directory's inode item | 14.07 | 29.89 | 2.13 | No: it improves the ratio by growing the tree before |
| zstd 19 | 13.77 | 29.53 | 2.14 | No |

The real codec gives 13.91 and 30.89 on those items, so **the target is still missed, at 2.2x**. SharedSamples at 16 KiB fell from 21.5
to 17.7 bytes. In two alternating pairs on a loaded host, encoding an aged file rose from 101 and 151 ns to 207 and 213, and decoding
from 83 and 115 ns to 143 and 150. Leaves of the earlier encoding no longer decode.

## Packed columns

A third attempt at the 2x target. We dumped both trees of series `mass-delete` again. The model gives 13.98 and 30.94 bytes per existing
file, where the cluster had 14.02 and 31.00.

| Share | Before | After |
|---|---|---|
| mtime and atime | 8.91 | 8.91 |
| Digits of directory names | 0.73 | 7.30 |
| ctime of files and directories | 2.25 | 4.45 |
| Other keys: each leaf's first use of a name, template indexes, lengths, inode gaps | 0.95 | 3.42 |
| Directory times | 0.16 | 2.56 |
| Item headers | 0.30 | 1.40 |
| Sample numbers | 0.18 | 1.22 |
| Entries' inode numbers | 0.17 | 1.13 |
| Leaf headers and parents | 0.20 | 0.30 |
| Attributes | 0.13 | 0.25 |

We looked for something that need not be stored, and found nothing:

- Sequences cost nothing. Merging sets them to 0, and that of a directory time is its ctime.
- Leaves are 99.4% full. Folding every pending delta saves at most 0.04 bytes.
- A directory's time is that of its last random unlink, so neither its inode nor its neighbours predict its low 33 bits.
- That item hides the ctime and mtime of the directory's inode. But both equal its atime, which `stat` reports, and are stored once.

So the redesign replaced varints with bit-packed columns ([layout](#the-layout-in-format-versions-1-and-2)), and then predicted the structure:

| Variant in the model, each added to the previous | Before | After | Ratio | Kept |
|---|---|---|---|---|
| Unchanged | 13.98 | 30.94 | 2.21 | |
| Hashes as deltas; their inode offsets packed, with a common divisor | 13.84 | 29.78 | 2.15 | Yes |
| Directory times packed | 13.81 | 29.50 | 2.14 | Yes |
| Sample numbers packed, without a header bit | 13.78 | 29.18 | 2.12 | Yes |
| ctimes packed | 13.22 | 28.04 | 2.12 | Yes |
| **mtimes and atimes packed** | **11.93** | **26.77** | **2.24** | Yes |
| A directory's inode number as a packed gap from the previous directory's | 11.94 | 26.66 | 2.23 | No |
| A new template stored without its number, as a suffix of an earlier one | 12.01 | 26.21 | 2.18 | No |
| Template indexes packed | 12.05 | 26.03 | 2.16 | No |
| Headers predicted from the previous header and the named inodes | 12.05 | 25.70 | 2.13 | No |
| ctime predicted from the inode gap | 12.06 | 25.48 | 2.11 | No |
| All of these, but mtimes and atimes as varints | 13.35 | 26.74 | 2.00 | No |

The first five rejected variants save 5% after the deletes, for five more mechanisms and 1% more bytes before. The last one comes to the
target only by making both trees 1.3 bytes larger. Any gain that both trees share raises the ratio, and we took those gains.

On a cluster, commit 4845a26 gives **12.1 and 27.2 bytes: 13% and 12% less, and still 2.2x**. It exceeds the model because its variable
width code is centred on a median, so that one modified file does not widen every ctime of its leaf. With real names and mtimes
(`cp -a --attributes-only /usr/share /usr/include` through a mount, 182,343 items), the tree fell from 2.21 to 1.60 MB.

Each cell below is the old codec, then the new. Times are each leaf's best of nine, in the best of twelve alternating runs on a loaded
host. Decoding includes the checksum.

| Per file | Bytes | Encode, ns | Decode, ns |
|---|---|---|---|
| Before the deletes, a ninth of the leaves | 13.95 / 12.07 | 130 / 139 | 82 / 71 |
| After the deletes | 30.96 / 27.18 | 355 / 303 | 202 / 174 |
| Leaves of 50 items, as in a log tree | 23.7 / 22.7 | 400 / 426 | 160 / 158 |
| Leaves of 8 items | 41.7 / 43.2 | 168 / 303 | 150 / 192 |

So a very small leaf takes about 0.5 µs longer to encode. Cold lookups in `bench backlog` did not change beyond the range of three runs.

Wrong turns:

- Run-length encoding of the headers made both trees 0.1 bytes larger. zstd had already found the runs.
- The first decoder seemed 15% slower. We replaced the heap of named inodes with a bitmap, built keys in the leaf's buffer and checked their
  order in one pass, with little effect on the dense tree. The profile then showed cache misses on the block, which a real reader has just
  checksummed. So the separate gains of those three changes are not known.
- A byte for each empty column failed the overhead limit for leaves of inline data. One byte now lists the columns that exist.

## Not tried

- zstd -1 for log leaves only. At 4 KiB it halves the decode time of Pipeline, and the format already allows it.

## The layout in format versions 1 and 2

[Storage format](../docs/internals/format.md#tree-nodes) defines the first two bytes, varints and deltas.

| Field | Encoding |
|---|---|
| Sum of item sizes | Varint |
| Lengths of the seven byte columns | Varints |
| The raw column | Bytes |
| The eight [packed columns](#packed-column-layout) | A byte with a bit for each that is not empty, from bit 0; then those columns |
| The other six byte columns, concatenated | One zstd frame; uncompressed if this field is as long as their sum |

| Byte column | Contents, in key order |
|---|---|
| Headers | One byte per item |
| Keys | Length of the longest prefix shared with the previous key, length of the rest (varints), the rest; but see formats 3 to 7 below |
| Sequences | Deltas |
| Inodes | A byte with one bit per changed attribute, then a delta for each. From bit 0: mode, uid, gid, link count, flags, size, size minus allocated bytes, parent or device |
| Entries | Delta of the inode number, then the file type if it changed |
| Values | Varint length, then for format 1 the value |
| Raw | Incompressible values, and each hash's digits after the 16th, two per byte |

| Packed column | Contents, in key order |
|---|---|
| Ctimes | An inode's ctime minus the previous inode's, in nanoseconds |
| Mtimes | The mtime minus the ctime |
| Atimes | The atime minus the mtime |
| Directory times | A directory time's ctime minus the previous inode's |
| First numbers | The number in a name of format 7, if no earlier name of its directory in the leaf has one |
| Later numbers | Otherwise, that number minus the previous one |
| Hashes | A hash's first 16 digits minus those of the previous hash |
| Hash inodes | That entry's inode number minus its directory's, in place of the delta in Entries |

| Header bits | Meaning |
|---|---|
| 0 to 2 | Value format: 0 delete marker, 1 bytes in Values, 2 bytes in Raw, 3 inode, 4 entry, 5 directory time, 6 inode with a parent or device number, 7 entry from a template |
| 3 | The key is predicted, and absent from Keys. In formats 0 to 2 and 4 it is the previous key with byte 8 incremented |
| 4 | Sequences has a delta; otherwise the sequence repeats. Format 5 takes its sequence from its ctime |
| 5 to 7 | Depend on the format, as follows |

| Format | Bit | Meaning |
|---|---|---|
| 3, 5, 6 | 5 | Mtimes has a value; otherwise it is 0 |
| 3, 6 | 6 | Atimes has a value; otherwise it is 0 |
| 3, 6 | 7 | Inodes has the changes from the previous inode of the same format |
| 4 | 5 | The key has the previous key's inode, and its name ends in a **hash** of 16 or more lowercase hexadecimal digits. Keys has the length taken from the previous name and the digit count (varints) |
| 4 | 6 | The inode number is a delta from that of the directory |
| 4, 7 | 7 | Entries has a file type |
| 7 | 6 | Entries has the inode number; otherwise it is as far from the directory's as at the template's last use |

In formats 3, 5 and 6, Keys has a varint: the increase of bytes 7 and 8 over the previous key, or 0 if a whole key follows. The format gives
the kind. The predicted key of a directory time has the previous key's inode. That of an inode has the next higher bytes 7 and 8 that an
earlier entry names, counting only inodes up to 4,096 above their directory, in the last group that had one.
If there is none, the increase is 1.

Each of the first 128 names of format 4 without bit 5 is a **template**. A name's **number** is its first run of 4 to 19 decimal digits.
In format 7, Keys has a template's index in one byte. The name is that template, with the next number if it has one, in the previous key's inode.

A value that formats 3 to 7 cannot reproduce, such as an inode with a time before 1970, uses format 1 or 2.

`cargo run --release -p logmerge-btree --example leaf_encoding` measures bytes per file and encoding speed.

### Packed column layout

| First byte | Then | Each value, modulo 2^64 |
|---|---|---|
| 0 | Base (delta from 0) | The base |
| Width, up to 64 | Base, step and byte length (varints), fields | The base plus the step times a field of `width` bits |
| 128 + width, up to 192 | Base, byte length, fields | The base plus a zigzag field of variable width |

Fields fill each byte from its lowest bit. A variable field's **excess** is the number of its significant bits beyond `width`. It starts
with the excess plus 1 in Elias gamma code: n zeros, a one and the n low bits. Then come `width` bits if the excess is 0, and otherwise
all significant bits but the highest.
