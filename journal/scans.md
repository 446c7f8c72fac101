# `du`, `find` and `snapshot diff`

Through a mount of 0a3338e, `du` reads 5,100 names a second, so a billion files take over two days. `fsck` reads the same items from the stores, without locks, and is
over a thousand times as fast. But it needs no paths, and an inode knows neither its name nor, unless it is a directory, its parent.

## Options

Only the last was built. The others were rejected by reasoning, and have no measurements.

| Option | Problem |
|---|---|
| Two scans of all key ranges, as `fsck` makes them: one for the directories, and a sort-merge join of entries and inodes | All 900 million entries go through a table, and so does each path, once for each level. A small subtree needs a second algorithm, and a rule that chooses |
| A depth-first walk with a node cache | No table. But a file that was moved into a shared directory costs a read and a decode of a 64 KiB leaf, far from the directory |
| A breadth-first walk with each level sorted by inode | Each leaf is read once for each level that has an item in it, and every file goes through a table |
| **A walk in inode order** | The passes are serial, and one inode group has one task |

The last is time-forward processing. A client numbers a directory before its children, so most entries point forward within their inode group, and the task reaches them with the
cursor that it already has. Only the other entries go to a sorted table for the next pass. One algorithm then serves 20 files and the whole tree. It shares the held view with `fsck`
and the merged cursor with the client, but not `fsck`'s ranges: the inode groups that the walk reaches are its ranges. It skips each group's data zone.

- **Log trees.** A held view has no log index. Each task keeps every tree's next key, and opens only the trees that have an item in its group.
- **Tables.** `sorted_table.rs` is a small external sort with tiered merges, which touches no disk for a small input. No sorting crate was tried.
- **Patterns** go to the C library's `fnmatch` in the user's locale, as those of GNU `find` do. A glob crate has its own syntax.
- **Fresh changes.** The first version called `syncfs` on the mount that had the path. That misses other nodes and paths in the file system, and can consume the report of a lost change. The scan now uses the commit barrier of snapshots.
- **A lost view.** `find` streams, so it cannot start again after its first line. Spooling would cost `| head` its early exit. It fails instead, and says so.

## Measurements

`scripts/measure-scan`, with release builds of 0a3338e and 4cef6a47, alone on a 32-core AMD EPYC virtual machine that runs all nodes, with default settings. The tree is `populate`'s, with 2,144,246 names.
The three GNU commands ran once, at the same time, each on its own new mount of 0a3338e. The cluster was then upgraded, and the others ran three times. The stores' files were in the page cache for both. The sorted outputs are equal.

| Command | GNU, s | `logmerge`, s | Ratio | CPU time, s | Peak RSS, MiB |
|---|---|---|---|---|---|
| `find` | 87.7 | 0.39 to 0.40 | 219 | 2.5 to 2.9 | 276 to 291 |
| `find`, of regular files that are not empty | 429 | 0.33 to 0.35 | 1,226 | 2.2 | 223 to 233 |
| `du --max-depth 2` | 422 | 0.36 to 0.38 | 1,125 | 2.8 to 2.9 | 259 to 269 |
| `du` of one task directory | | 0.04 to 0.06 | | 0.1 | 31 to 34 |
| `find --json`, once | | 0.55 | | 5.0 | 333 |
| `du` of every directory, once | | 0.52 | | 3.4 | 279 |
| `du --concurrency 1`, once | | 2.1 | | 2.2 | 164 |
| `fsck`, once | | 0.30 | | 1.6 | 133 |

A name costs about 1 µs of CPU time. The cursor copies each item, which `fsck`'s does not; that was not profiled.

One run of a debug build, on a machine with a load of 80, with emulated round trips of 4 ms, 330,000 to 350,000 inodes and 150 `churn` clients:

| Command | No log tree, s | 1,500 log trees, s | Peak RSS with them, MiB |
|---|---|---|---|
| `du /` | 0.85 | 1.4; 2.6 during the load | 239; 261 |
| `du` of one task directory | 0.32 | 0.42 | 84 |
| `fsck` | | 68 | 109 |

`du --inodes /` equaled `quota list`. The cause of `fsck`'s time was not examined.

## `snapshot diff`

`DiffCursor` keeps a stack of unread nodes for each tree, and expands only those that cannot be shared. Its test allows two reads for each node that an insertion wrote.

The paths cost more than the comparison. A changed entry names its directory, whose path follows from parent pointers and one listing of each ancestor for each batch. A file that was only written has no
changed entry. A parent pointer in the inode would fix that, as in ZFS, but is a new format and a write at each rename. So the command searches the file's inode group, and then the whole tree for all remaining files together.
**That fallback reads blocks that have not changed.**

In the debug run above, one appended file took 0.27 s, and 27,764 changes took 0.58 s. The fallback has tests, and no measurement.

## Mistakes

- A relative path outside every mount started at the root of the file system, as `quota` had it. A model that tested from the manual saw that `find . --print0 | xargs -0 rm` in the wrong directory would remove local files. All three commands now refuse such a path.
- A test guessed that a diff of five changes reads under a quarter of a scan of 2,000 files. With its 256-byte parents it read 94 blocks against 377, so the test now has 5,000 files.
