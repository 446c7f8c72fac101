# Small file data in steady state

## Problem

A 1 KiB file of `churn` should cost the stores at most 9 KB of traffic. A run of 27 s had measured 9.2 KB. But half of the files live 60 to 180 s, and their deletes cause most of the merging.
In steady state a file cost **18 KB**. It now costs **15 KB**, which misses the target.

## Method

TCP payload at three stores, by sender and receiver. Library clients make 50 files/s each in scaled time: lifetimes, `commit_interval` and `merge_interval` are at a quarter. Each figure is one run of 20 s after 46 s
of warm-up, in a development build on a loaded host, with the stores on tmpfs. Runs that missed their rate were discarded. This command measures the same, on a host that can keep the rate:

```sh
scripts/measure-hand-offs /var/tmp/costs commit_interval=500ms merge_interval=2500ms --phase costs \
    --clients 16 --rate 3200 --shard-servers 0 --time-scale 0.25 --warmup 46 --duration 21
```

## Where the bytes went

16 clients, busy stores, with the intent log and shared releases on its records.

| Transfer | Bytes for each file |
|---|---|
| Clients write intent records and log trees | 9,260 |
| Merge writes | 4,537 |
| Merge reads | 4,085 |
| Clients read blocks, and get acknowledgements | 135 |
| The leader: ledger, witnesses and splices | 32 |
| **Total** | **18,049** |

The first row was not split by a counter. Trees that are replaced after 256 KiB lower it to 6,934, so copied paths are at least 2,500. The rest is about two copies of each file on three stores: nearly every file is in a record before it is in a tree.
Of the merge reads, about 1,200 are the log trees. Readers' leaves and the ledger do not matter.

The floor is 3 × 1,024 bytes of data and about 400 of metadata, **3.5 KB**: no file dies before its commit, and lock transfers serve the readers. A separate copy in a record makes that 6.8 KB.
Inline data also needs one merge read, and one write of the three quarters that reach the main tree: **10.3 KB**. So no tuning of this layout reaches 9 KB.

## Changes

Four clients, whose syncs for readers were commits. The busy threshold was lowered for these runs only.

| | Clients write | Merge writes | Merge reads | Total |
|---|---|---|---|---|
| Version 4 | 9,655 | 4,536 | 4,109 | 18,446 |
| Masked leaves | 9,770 | 4,619 | 2,461 | 16,994 |
| **And a rewrite at three quarters** | 9,765 | 3,223 | 1,976 | **15,116** |
| And rounds of 40 s instead of 20; rejected | 11,507 | 2,420 | 1,588 | 15,639 |

**Masked leaves.** A leaf of 31 files was read in each round in which one of them died, only to find an index for its delta. The store now verifies the leaf and returns it with zeros for values. That needs no new stored form, and also serves compressible data.
The worker checks the totals, but must trust the store for the keys. The store's disk still reads the leaf. On stores that are not busy, most leaves are rewritten anyway, and the reads fall only from 3,602 to 3,209.

**Later rewrites.** The delete of a leaf's first item forced a rewrite, in half of the leaves before half of the items had died. A model of the leaves alone, which is within 5% of the measured writes, gave:

| A delta removes up to | The first item | Merge writes | Stored over live bytes |
|---|---|---|---|
| Half | No | 4,338 | 1.15 |
| Three quarters | No | 3,915 | 1.30 |
| Half | Yes | 3,797 | 1.25 |
| **Three quarters, or 21 items** | **Yes** | **3,066** | **1.54** |
| Everything | Yes | 2,375 | 2.02 |

That trades space, so it applies only to busy stores that are at most a third full. The bound on deleted data stays a quarter of the capacity, and other clusters keep their rules.

## Rejected

Four clients with shared releases on records, and rounds of 20 s that rewrite at an eighth.

| | Clients write | Merge writes and reads | The leader to the stores | Total |
|---|---|---|---|---|
| Defaults | 9,460 | 10,560 | 23 | 20,118 |
| No intent log | 9,763 | 10,563 | 39 | 20,459 |
| `log_node_size=1KiB` | 8,806 | 10,194 | 23 | 19,097 |
| `log_tree_limit=256KiB` | 6,934 | 10,834 | 26 | 17,878 |
| `inline_data_limit=512B` | 7,752 | 422 | 505 | 9,003 |

- The intent log is neutral: its records cost what the forced commits did.
- Smaller log nodes add a level to each lookup, and a block for each file.
- Short trees save 2.2 KB, but multiply the trees of a round, which admission limits. That needs a run with 1,000 clients first.
- **Data blocks do pay**, and are the only option near the target. But the leader then sends 505 bytes a file to the stores, each free passes through Raft, and a first read [takes a further round trip](merge-trade-offs.md#the-inline-data-threshold).

## What remains

The target needs data outside the leaves, and frees that the stores learn as deltas. To get well below 9 KB, a commit must also reference the data in its records instead of writing it again.
That changes which blocks the ledger has when a segment closes, and needs compaction of partly dead blocks. Neither was built.
