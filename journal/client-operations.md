# Client operations

## Problem

A FUSE request costs 99 µs when it wakes another core and 16 µs when it does not, so a cached operation must finish on
the thread that read it. The same operation may also need locks that it discovers as it goes, items, data blocks and
credit, and it may be cancelled at any point.

## Options

Only the second was built; the comparison is an argument, not a measurement.

1. Async operations that await each lock in key order. They need local locks as well, an undo log for cancellation, and
   a restart anyway when a lock is discovered out of order.
2. A synchronous closure under one mutex, with buffered writes, restarted after each miss. Atomicity and cancellation
   need no further code. The cost is that one client's operations do not run in parallel, which
   [parallel-operations.md](parallel-operations.md) later changed.

## Decisions

- **The first call records nothing.** Lock ranges and loads are recorded only in a second call, after a miss.
- **Three layers** (open transaction, frozen transaction, committed cache) instead of one map with dirty bits. A write
  is one insertion, and file data stays out of the item cache. A read costs up to three lookups.
- **Each cache entry describes the gap after it.** One search answers present, absent or unknown, and deleted items of
  a complete range leave no entry.
- **Views are dropped by range** when eviction discards the result of one of the client's commits. One global counter
  was rejected on paper: with a full cache, each commit would discard every load in progress.
- **Eviction spares what was used since the oldest pin**, so operations finish with a cache size of zero.
- **An operation without a ticket waits locally for a pending revocation.** The leader lets requests pass an overdue
  one, so new grants would otherwise keep the range dirty until the client was fenced.

## What failed

- A client that was writing a directory kept all its other names on each revocation. With 24 clients creating there,
  192 creates caused 184 revocations, all at the first writer. It now releases every name after four revocations of
  absent names in one period: 0 revocations in the same test.
- Commits and reads shared one node cache, which joins concurrent reads of a node. A test that suspended a read
  future hung; it passed once commits had their own cache.

## Measurements

One run each, through the library, on a 32-core host at a load average near 60, so they are upper bounds.

| `bench private`, one client, 6 s | create | write 1 KiB | rename | unlink |
|---|---|---|---|---|
| p50, including the walk of a five-component path | 8 µs | 5 µs | 10 µs | 23 µs |

The largest user-space costs were key comparison (`memcmp`, 8.7% of samples), `Items::get` (4.2%) and allocation
(3.7%). Not tried: comparing the 10-byte key prefix as an integer, and a hash index over the transactions.

## Open

The model test ran 100 further seeds (`LOGMERGE_SEEDS=10..60`, half with failovers) without a wrong answer. In one of
them (`LOGMERGE_SEEDS=50..51`, no faults, 8 KiB item cache, no block cache) an operation did not finish within 120
simulated seconds. About 100 repeats of that seed passed; the runtime was not seeded, so runs did not replay. It is
unlikely to be starvation: in six runs no operation took over 1.5 s or 25 calls. The cause, and the layer, are unknown.
The timeout now prints the closure's call count, which tells a livelock from a lost reply, and the client's counters.
