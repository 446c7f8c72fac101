# The merge trade-offs on a running cluster

Several choices had been compared only on synthetic data. Commit 2b4a75f has the losing sides that are not settings, behind
`LOGMERGE_EXPERIMENT=lz4`, `filters`, `window_only`, `always_intermediate`, `divisor_2` or `divisor_4`. The next commit removes them.
**No default changed.** Every figure is from one run through library clients, with three replicas, at optimization level 2 without LTO.
No run had a wrong answer or an error.

| Set-up | Method |
|---|---|
| Small | `scripts/measure-costs DIRECTORY [KEY=VALUE]`: 600,000 items, then `scan`, 300 rounds of `scattered-delete`, and 300 s of `churn` at 500 files/s. The host was at a load average of 50 to 150, where the CPU time of equal runs differed by 2x, so only bytes are given |
| Large | A 32-core virtual machine that ran nothing else, with 16 workers and 40 million items. `scattered-delete --clients 600 --rounds 3`, then `drain --clients 600 --threads 2 --rate 40000 --warmup 72s`, with `scan --clients 4 --rate 1000` in the last 10 s of the stall |

"Store output" is what the three stores write to disks and sockets. On `scan` that is the bytes read.

## Leaf size and compression

Small set-up. Each cell is bytes with zstd, then with lz4.

| Leaf KiB | Tree, per file | `scan`: store output per operation | `scattered-delete`: merge written | Merge read | `churn`: merge written per file | Merge read |
|---|---|---|---|---|---|---|
| 4 | 22.7 / 22.5 | 1,588 / 5,580 | 2,889 / 2,888 | 4,212 / 4,263 | 1,836 / 1,842 | 2,798 / 2,814 |
| 16 | 15.4 / 15.5 | 3,751 / 3,761 | 1,369 / 1,369 | 3,213 / 3,257 | 2,676 / 2,698 | 4,014 / 4,064 |
| **32** | **14.0** / 14.1 | **6,715** / 6,606 | **994** / 1,005 | **4,002** / 4,026 | **2,836** / 2,809 | **4,534** / 4,457 |
| 64 | 13.3 / 13.3 | 12,054 / 11,985 | 1,015 / 1,039 | 6,298 / 6,381 | 2,856 / 2,870 | 4,627 / 4,648 |

The 5,580 is unexplained. A store that extends its file during the 20 s would cause it.

We expected lz4 to cost 5%. On this tree it costs 0.5%, because name templates leave little to compress. zstd stays for what these
workloads lack, such as text in inline files, whose contents here are random; that gain was not measured. 32 KiB writes the least on
scattered deletes. 4 KiB leaves write a third less on `churn`, but make the tree 60% larger.

## Rewriting leaves against leaf deltas

Small set-up. `scan` read 6,647 to 6,715 bytes in all four, but ran before any delta existed. A delta needs no further block.

| Variant | `scattered-delete`: merge written | Merge read | `churn`: merge written | Merge read | Store output |
|---|---|---|---|---|---|
| Always rewrite (`leaf_delta_edits=0`) | 3,569 | 3,643 | 3,666 | 4,487 | 28,265 |
| **Rewrite when an eighth is removed** | 994 | 4,002 | 2,836 | 4,534 | 26,784 |
| A quarter | 961 | 3,991 | 2,308 | 4,633 | 24,909 |
| Half | 957 | 4,005 | 1,802 | 4,894 | 23,636 |

Half would save 12% of the stores' output, but deleted files could then keep half of a full file system's space.

### Delta runs in their own blocks

[Leaf deltas](leaf-deltas.md) were chosen over runs by argument alone. Commit 21c3dec has runs, behind
`LOGMERGE_EXPERIMENT=runs,MAX_RUN_COUNT,MAX_PERCENT`, and the next commit removes them. A task writes its input as a small tree under the
parent and reads no leaf. It joins runs of similar size, and rewrites the leaves when the runs exceed that percentage of their item bytes.
Readers fetch the runs and the leaf concurrently. `fsck` and the item count ignore runs; the benchmarks found no wrong answer.

We measured that change on commit bb8595c, once for each row, with `scripts/measure-costs --items 2M`, and `leaf_delta_edits=0` for the
runs. The order was 150 rounds of `scattered-delete` as warm-up, 320 measured rounds, `scan` with the deltas or runs pending, and `churn`.
Figures are bytes per operation.

| Variant | `scattered-delete`: merge written | Merge read | `scan`, 16 MiB of caches: store output | 2 MiB | `churn`: merge written | Merge read |
|---|---|---|---|---|---|---|
| Always rewrite | 3,395 | 3,485 | 4,076 | 7,317 | 3,606 | 4,415 |
| **Leaf deltas** | 1,072 | 3,907 | 4,320 | 8,532 | 2,873 | 4,582 |
| One run, up to 1% | 1,717 | 1,817 | 4,927 | 9,227 | 3,672 | 4,492 |
| Four runs, up to 3% | 715 | 798 | 5,733 | 11,001 | 3,704 | 4,531 |
| Four runs, up to 12% | 519 | 574 | 7,669 | 15,722 | 3,474 | 4,282 |

By calculation, 320 rounds are three cycles at 3% and less than one at 12%. `scan` saw one point of each cycle.

We had expected runs to lose everywhere, since the parent is still rewritten. They win on scattered deletes: at 3% they write a third less
than leaf deltas and read a fifth as much. But a cold lookup reads a third more, and on `churn` they write as much as plain rewriting,
probably because new files fill the runs at once. Leaf deltas stay: `churn` is the main job, and they already meet the goal for deletes.

## The inline data threshold

The files of `churn` have 1 KiB, so at 512 B each is a block.

| `inline_data_limit` | **4 KiB** | 512 B |
|---|---|---|
| Small `scan`: store output | 6,715 | 5,388 |
| Small `scattered-delete`: merge written | 994 | 924 |
| Small `churn`: merge written / store output / server output | 2,836 / 26,784 / 1,321 | 115 / 11,079 / 2,397 |
| The same two runs, which were simultaneous: first lookup / read p50, ms | 7.4 / 0.02 | 7.7 / 0.49 |
| Large `drain`: CPU µs per file of clients / stores / servers / workers | 256 / 66 / 120 / 10 | 266 / 89 / 121 / 4 |
| Log tree bytes; seconds to drain | 6.4 GB; 5.0 | 1.7 GB; 3.2 |
| First lookup during the stall, p50 / p99 ms (means of ten seconds) | 32 / 55 | 49 / 109 |
| First lookup during the drain | 107 / 275 | 80 / 165 |
| The read that follows it | 0.01 / 0.5 | 1.7 / 52 |

The 4 KiB column of the large set-up is the `window_only` run, whose drain had the default plan. The default run had 20 s of virtual CPU
wait, against about 1 s for all others: it took 288 / 78 / 124 / 10 µs, drained in 10.7 s, and had first lookups of 53 / 89 ms.

Blocks cut merge writes 25x, more than the 17x that we estimated. But merging is 2% of the CPU time. A commit writes to a second segment,
so the stores use more CPU for fewer bytes, and a transfer no longer carries the contents. Transfers limit `churn`, so 4 KiB stays.
A site whose disks limit it should try 512 B.

## The log index against a filter for each tree

The filters had their best case: 64 KiB blocked Bloom filters in the leader's memory, so no client reads one. Directory times and
planning still used the index, so their CPU figure includes its upkeep.

| | **Log index** | Filters |
|---|---|---|
| Small set-up, about 8 trees: server output on `scan` / `scattered-delete` / `churn` | 40 / 2,838 / 1,321 | 43 / 2,869 / 1,312 |
| Large `scattered-delete`, up to 600 trees: server µs per delete | 465 | 466 |
| Large `churn`, about 2,400 trees: files/s of 40,000 offered | 40,018 | 24,031 |
| First lookup p50 / p99, ms | 32 / 55 | 288 / 435 |
| `scan` beside it, 3,000 trees: lookup p50 / p99, ms | 1.7 / 15 | 126 / 302 |

Without a backlog they are equal. With one, probing every tree for every grant overloads the leader, also for readers of merged data.

## Window passes against intermediate trees

Large set-up. `scan` merges nothing and never reads an intermediate tree: its lookup p50 was 1.6 to 1.7 ms in all three runs.

| | Never | **By the cost model** | Always |
|---|---|---|---|
| `scattered-delete`: intermediate trees in three rounds | 0 | 3 | 3 |
| Merge read / written per delete | 4,348 / 396 | 3,854 / 421 | 3,855 / 422 |
| `churn` backlog of 3,000 trees: intermediate trees | 0 | 0 | 75 |
| Merge read / written, GB | 3.2 / 1.7 | 3.2 / 1.7 | 5.5 / 4.4 |
| Seconds to drain under load | 5.0 | 10.7, with CPU wait | 30.3 |
| `bench overlap`, 3,000 trees on the loaded host: read / written per input byte | 64.1 / 1.1 | 2.8 / 2.6 | Not run |
| Seconds to drain; worker RSS, MiB | 26.4; 38 | 4.2; 33 | |

Each fixed choice loses badly on one workload, and the cost model chose the better side on all three.
