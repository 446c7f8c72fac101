# Operations of one client in parallel

Every operation ran under the client's one mutex ([client-operations.md](client-operations.md)). With 16 threads, over a third of the CPU samples were
wake-ups and context switches, and `private` was no faster than with one thread.

## Options

Only the last was built; the comparison is an argument.

| Option | Against it |
|---|---|
| One client for each group of threads | A file that two local processes use would cost a commit and a revocation, and `fsync` would no longer cover the node |
| Optimistic operations, validated when they apply | Closures issue cache permits, which must be ordered with the other operations on their inode |
| A mutex for each inode group | One client allocates all its new inodes from one group |
| Shared access to the state, and two-phase locking of item shards | Every message and lock miss still stops all threads briefly |

The last leaves the lock protocol as it was: grants, revocations and the freeze of a transaction still see one `&mut State`.

## Decisions

- **256 shards, by inode number modulo 256.** 16 threads hold about 20 at a time. Blocks of inodes for each thread would conflict less, but the threads of a
  mount are not its callers, and the holes would cost the leaf encoding.
- **A conflict restarts the closure**, which then takes its shards in order. So does a shard with a later write time, which keeps ctimes rising.
- **Credit, the transaction's size and free inodes are atomic differences**, added to their fields at each exclusive access. The code that reads them did not change.
- **Eviction marks a view stale for one shard** and does not remove it. Each shard passes over all inodes, so removal would have discarded a view 256 times in each pass.
- **Loads pin nothing for their first eight rounds.** At 20,000 files/s the item cache held two seconds of files, so every `unlink` missed, and each miss took the state
  exclusively two or three times.
- **Metadata is evicted more slowly than inline data**, and an inode flag lets `unlink` delete an inline chunk unread.
- **A large commit encodes its leaves and fills the cache in several tasks**, and the next commit starts during that step.

## Wrong guesses

- The mutex was not the only limit. One thread spent about 25 µs on a file's operations and waited up to 700 ms for commits.
- Eviction looked cheap, at 3% of the samples. But caching a commit of 55,000 items took 5 ms without it and up to 560 ms with it, against 90 to 160 ms for all other
  steps. Why its tasks gain so little is not known.

## Measurements

`bench private --clients 1 --threads N --duration D --keep` through the library, on a new default cluster on one quiet 32-core EPYC virtual machine. Files/s: the median and
the range of three alternating runs. No file is deleted in the first 5 s, and neither run reaches a steady state.

| Duration | Threads | 5523b82 | af185ff |
|---|---|---|---|
| 4 s | 1 | 28,000 (22,300 to 34,200) | 27,700 (21,500 to 36,300) |
| 4 s | 16 | 12,400 (10,400 to 13,900) | 89,800 (81,800 to 106,300) |
| 10 s | 1 | 10,300 (8,900 to 11,100) | 18,100 (15,400 to 19,200) |
| 10 s | 16 | 9,800 (8,200 to 10,500) | 41,300 (35,800 to 44,900) |

With one thread and 10 s, the mean `unlink` fell from 0.45 to 0.16 ms, and the process's CPU time for each file from 92 to 76 µs. Without deletes it was 48 and 52 µs.

The changes were not timed one by one. In another series, without the overlap of commits and with eviction holding the shared state throughout, 16 threads
reached 84,600 and 31,000.

## Open

16 threads get 2.3 to 3.2 times the rate of one, and the target is 4.

- Without deletes the commit task is the limit. Of 55,000 items, sorting takes 12 ms, encoding the values 20 ms, and writing 17 MiB of leaves about 80 ms.
- With deletes, an `unlink` takes ten times as long as on one thread. The cache then holds fewer seconds of files, and each view request takes the state exclusively three times:
  for its slot, its request and its reply. Their shares were not measured.
