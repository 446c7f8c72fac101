# A release of other keys passes an early release

A shard holds an early release until the witnesses have its commit. Every later release of that client waited behind it. In a trace of `shared-directory` with 3 ms round trips, the grant of a committed file sometimes followed
its release by 10 to 20 ms instead of 4.

[first-lookup.md](first-lookup.md#early-release) made them queue, since an offered range could otherwise change before its copied contents are granted. That concerns only the same keys. Releases of different keys have had no order
since the locks are in shards. What remains is the state of one stream. So a release that needs no commit now passes, unless one of these holds:

| It | Otherwise |
|---|---|
| Overlaps a held release, its transfers included | A transfer can have keys that its release does not restrict. Another client could change them before the old contents are cached |
| Confirms a grant that overlaps a held release | That release would end a lock that was granted after it was sent |
| Reports an open inode, and a close is held | The close would withdraw the newer report |

The transfers were missing from the first draft, and were found by reading. `release_passes_only_the_messages_that_it_cannot_affect` has a case for each rule.

| Simulated ms, mean / p99: 20 clients, one shard | Before | After |
|---|---|---|
| A task of nested directories | 61.1 / 113 | 58.4 / 106 |
| Of scatter and gather | 129.4 / 186 | 124.9 / 180 |
| Of rule directories | 96.8 / 131 | 96.2 / 120 |

That build also had the [popular siblings](sibling-directories.md), which left the request counts of these workflows unchanged. Through six mounts, the median first lookup of `shared-directory` went from 31.7 and 32.6 ms to 29.0 and 29.4,
and the rate did not move. A tenth had been expected, but [the slowest lookup of a batch](hot-directories.md) decides it. With more shards, fewer releases share a stream, so the gain is smaller.
