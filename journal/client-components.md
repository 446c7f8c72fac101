# Components of the client

## Problem

All of the client's state was one struct, whose fields any file could change. Lock prediction was interleaved with the lock protocol, and
only comments said that it did not affect correctness. The next changes are to lock policy, the commit path and threads.

## Decision

The table in the client's `lib.rs` lists the layers.

- A **component** owns part of the state, has private fields and does not know `State`. `state/` connects the components, and `driver/` has the tasks.
- `prefetch/` has all lock prediction, behind `LockPredictor`. A predictor reads a `LockView` and returns its choices. It can give up a lock
  only as an `IdleLock`, which only the view creates. Checking its choices again in `state/` would have repeated that work in every revocation.
- The limit on held ranges stays in `locks/`, since it bounds memory with any predictor.

| | Before (94533adb) | After |
|---|---|---|
| Fields of `State` | 31 | 17, each a component or a shared handle |
| Methods of `State` | 164 in 27 files | 81 in 13 files, all in `state/` |
| Files in the largest cycle of imported names | 27 | None |

## How we know that behavior is unchanged

Each simulated seed prints about 90 counters, among them its task polls and its simulated time. They were equal before and after the first step for 60 general
seeds, and before and after the second for 60 general and 60 fence seeds. The cost tests printed the same figures, except for one
that changed from 62.70 to 62.69 packets; the older binary also lacked other commits. Throughput was not measured. A read now makes one more indirect call.

The first comparison ran 100 seeds in one process, and its totals differed. One process for each seed showed no difference. So a seed can
depend on the other seeds of its process: one failed among 100 and passed alone. The cause is unknown.

## Other predictors

| Predictor | Seeds that pass | Lock requests per operation | Revocations per operation |
|---|---|---|---|
| None | 64 of 64 | 1.28 | 0.29 |
| Random | 64 of 64 | 1.13 | 0.57 |

The random suite omits the check that a faulty client stalls no other, which 6 of the 64 seeds failed. That client may hold any lock, so others
wait for its fence. Isolation from a faulty client is therefore a property of the policy, and a new policy must pass that check.

## Panics

The `logmerge` binary aborts on a panic, but a program that used the library waited forever for the dead task. Each task now runs under a supervisor.
A panic stops the others, marks the uncommitted transactions lost and makes calls fail with `Closed`. Nothing is replayed, since an invariant is broken.

## What remains

- `State`'s fields are visible in the whole crate, and so are 9 of `ProcessState`'s. `operations/`, `client/` and `driver/` use components directly.
- `credit`, `locks`, `prefetch`, `advisory` and `commit` return their effects. `session` and `shards` queue messages on their connections, and `inode_uses`
  borrows what it needs to send and to wake.
- Method calls need no import, so cycles remain that the count misses: among the files of `state/`, within `shards/`, `items/` and `inode_uses/`, and among
  `shared`, `listener` and `operations`.
- `LockTimeouts` has the client's fractions of the lease, but asserts no relation between them.
