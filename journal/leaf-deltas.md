# Scattered deletes: leaf deltas, leaf size and the inline threshold

All runs are single runs on a local cluster, on a shared host at a load average of 30 to 90. Trust the bytes, not the times.

## Problem

At one delete per 5,000 items a round, nearly every delete is alone in its leaf, and about ten share a last-level parent. We expected
16 KB a delete. That was the uncompressed leaf size: a leaf is stored in about 1.7 KB, and plain rewriting measured 2,681 bytes.

## Options

| Option | |
|---|---|
| Rewrite the leaf | Measured below |
| Sorted delta runs in their own blocks, under the parent | [Built later](merge-trade-offs.md#delta-runs-in-their-own-blocks). A cold lookup reads every run, a splice that splits or joins parents must split the runs, and the main tree holds delete markers. The parent is still rewritten, to reference the new run |
| A sorted buffer of keys inside the parent | Not built. At about 22 bytes a delete, rewritten each round, we estimated 1,800 bytes at best |
| **Edits by item index, in each leaf's entry in the parent** | Chosen. About 9 bytes a delete. An edit moves with its leaf, so the splice only had to learn that a root has no delta. Item counts stay exact |

An edit cannot insert, so a scattered create or `chmod` still rewrites its leaf.

## `scattered-delete`

600,000 items. Runs with deltas last about three cycles and start with empty deltas, which understates their cost: the default measured
1,113 bytes in steady state on 2 million items.

| Leaf KiB | `leaf_delta_edits` | Written per delete | Read per delete | Bytes per file |
|---|---|---|---|---|
| 4 | 0 | 3,290 | 3,781 | 23.6 |
| 16 | 0 | 2,681 | 2,783 | 16.2 |
| 16 | 9 | 1,400 | 3,089 | |
| 16 | 15 | 1,386 | 3,243 | |
| 32 | 0 | 3,827 | 3,880 | 14.8 |
| 32 | 15 | 1,100 | 4,176 | |
| **32** | **21** | **1,038** | 4,264 | |
| 64 | 0 | 6,505 | 6,671 | 13.9 |
| 64 | 30 | 932 | 6,843 | |

Small leaves lose even without deltas, because every parent is rewritten in each round and there are more of them. Deltas reverse the
preference: larger leaves now write less.

## `churn` and `scan`

`churn`: 8 library clients, 1,000 files/s for 30 s, with lifetimes and the commit and merge intervals at a tenth. Figures are per file.
"Store output" is one store's `wchar`: disk writes plus replies. `scan`: one client with 16 MiB of caches on 2 million items, with all five
clusters running at once.

| Leaf KiB | `inline_data_limit` | Merge read | Merge written | Store output | Worker µs | `scan` operations/s | Lookup p50 ms | Read p50 ms |
|---|---|---|---|---|---|---|---|---|
| 4 | 4 KiB | 2,936 | 1,913 | 6,963 | 49 | 522 | 1.28 | 2.05 |
| 16 | 4 KiB | 4,311 | 2,856 | 8,930 | 43 | 597 | 1.00 | 1.47 |
| **32** | **4 KiB** | 4,835 | 2,998 | 10,401 | 41 | 599 | 0.97 | 1.52 |
| 64 | 4 KiB | 5,231 | 3,183 | 10,888 | 42 | 558 | 1.01 | 1.70 |
| 32 | 0 | 248 | 180 | 3,243 | 15 | 740 | 0.72 | 1.28 |

We chose 32 KiB: it writes a quarter less than 16 KiB on scattered deletes and 5% more on `churn`, and scans alike. With only 1 MiB of
caches, lookups in 32 KiB leaves took 1.9 ms against 0.9 ms, in runs at different times. `leaf-encoding.md` compares lz4 with zstd, on
synthetic leaves only.

## The inline threshold

Inline data costs far more than we guessed. A 1 KiB file that lives for twelve rounds is copied whenever an eighth of its leaf has died.
As a block it is written once, so merging writes 17 times less on `churn`; `scattered-delete` goes from 1,038 to 958 bytes.

The default stays at 4 KiB, because these runs do not show the other side: a block costs 41 bytes on disk, 16 bytes of memory on each
of three stores (16 GB a replica for a billion small files), and a free that passes through Raft, on a leader that limits `churn`.

[merge-trade-offs.md](merge-trade-offs.md) measures that side, and repeats these comparisons without time scaling.

## Wrong turns

- The first aged tree measured 7.5 bytes a file. Its files were created microseconds apart, with three equal times. `populate` now
  gives each three distinct times, which makes it 16.2 at the same leaf size.
- The first lookup benchmark read 0.3 to 0.7 blocks for a "cold" private name, because walking the path had loaded its leaf.
- One client that creates in a directory larger than its item cache slows about tenfold. Reading the code, each eviction drops the
  directory's view, and each new name then asks the leader. `bench overlap` avoids this with a large cache; the client is unchanged.
