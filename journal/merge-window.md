# Merging thousands of inputs in fixed memory and linear time

One 64 KiB leaf of each of 3,000 inputs is 188 MiB, and the window is 8 MiB. When every input overlaps every task, leaves are read
repeatedly for two reasons: a task cannot keep all the leaves that it has started, and each task reads a whole leaf for a few items.

## The window

The first idea was to fill a sorted window from each input in turn, evict its highest keys, and start again from the roots. The first
inputs then fill the window with items that the later ones evict, and each pass reads every path again. We did not build it.

We read nodes in the order of their lowest key, across all inputs. That is also the right prefetch order, and it reads each block
exactly once while one leaf of each input fits. Beyond that, each leaf in memory is cut to an equal share, and the rest of it is queued
again. Versions of a key are folded as they arrive, so 3,000 versions of one key need room for one.

## Intermediate trees

A first pass inside each attempt would remove only the first cause: with 24 tasks, each leaf is still read 24 times. Larger tasks would
remove the second, but also the parallelism. So the first pass belongs to the round. It needs no replicated state: its attempts stay
open and unpublished, and the planner runs again with their trees as inputs. A group is merged only if the paths that it saves cost more
than three times its bytes plus one task size.

`cargo test --release -p logmerge-merge --test merge -- --ignored --nocapture` interleaves the keys of all inputs, on an in-memory store
and an empty main tree. Each input here is one 64 KiB leaf. Read and written are per stored input byte. Peak heap is that of the first
task. Seconds are single runs on one thread of a 32-core host with a load average above 60, so trust the counts only.

| Inputs | Tasks | Intermediate trees | Read | Written | Seconds | Peak heap |
|---|---|---|---|---|---|---|
| 30 | 1 | none chosen | 1.00 | 1.02 | 0.02, 0.04 | 2.8 MiB |
| 300 | 3 | none chosen | 5.72 | 0.88 | 0.39, 0.82 | 5.2 MiB |
| 3,000 | 24 | disabled | 70.79 | 0.88 | 48.2 | 6.2 MiB |
| 3,000 | 24 | 70 | 2.10 | 1.88 | 7.6 | 3.7 MiB |

We stopped the run before its cases with 10,000 inputs and with 4 KiB nodes. The row for 300 shows a weakness of the cost model: it
counts one read of a leaf for each task, and window passes about double that.

On a real cluster (`docs/internals/merging.md`), 300 trees took 18.9 MB of reads for 2.9 MB of input, without intermediate trees. 1,286 trees took
51.6 MB for 12.3 MB, with 29 intermediate trees and a main tree of 3.7 MB to rewrite.

## RSS is mostly not the window

We expected about 20 MiB. A worker process peaked at 35 MiB for both 300 and 1,286 trees, and takes 18 MiB idle. 20 MiB of the 35 were
transparent huge pages that mimalloc requests; without them the peak was 27 MiB. `logmerge worker` now disables them; `docs/merge-performance.md` has the result. The
test suite asserts a heap below 14 MiB at 30 and 3,000 inputs of 64 KiB, and at 30,000 inputs of 2 KiB.
