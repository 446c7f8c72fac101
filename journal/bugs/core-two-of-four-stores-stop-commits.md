# Commits stopped while the two larger of four stores were down

A tester (a model) found it with `core/two-of-four-stores-stop-commits`, on stores of 8, 8, 4 and 4 GiB.

**Cause.** Groups were given out by capacity and failure domain only, so both large stores were in every group. A writer needs a majority in a quarter of them.

**Fix.** Two stores share at most three quarters of the groups. A new cluster starts that way, the planner moves replicas in an existing one, and no move for the sake of group counts undoes it.

**Cost**, as the capacity that remains, from the unit test:

| Capacities | Remains |
|---|---|
| Equal | 100% |
| 3, 3, 2, 2 | 96% |
| 8, 8, 8, 3 | 89% |
| 8, 8, 4, 4; 90, 50, 1, 1, 1 | 80% |
| 9, 9, 4, 2 | 79% |

**Where the promise cannot be kept.** `status` then names the pairs, in its `placement` row and as `critical_store_pairs`.

| Case | Why |
|---|---|
| Over a quarter of the capacity would be lost | With 8, 8, 8 and 1, the small store would need 3/8 of the groups. Adding it would cut the capacity from 8 to 2.7 |
| Four stores on three hosts | A quarter of the groups would have two replicas on one host, whose loss would leave them one |
| The data fills over about 80% of the lower capacity | The upgrade would cause `ENOSPC`. Once the limit holds, later data does not lift it: moving back and forth at a threshold would copy a quarter of the data each time |

**Open.** The search is greedy. With 8, 8, 8, 1, 1 and 1 the limit is affordable, but a new cluster's map keeps two critical pairs. Alternating these moves with moves by count separated them in a new map,
but the planner still left a pair in an existing cluster, at 77% of the capacity. That attempt was dropped. `status` names the pairs in this case too.

**Tests.** The scenario, and three tests of the planner, of which one covers a grid of capacities for convergence.
