# The kernel's link count

Three processes on one mount that repeat `link(input, own_name)` and `unlink(own_name)` got `ENOENT` from 21 of 54,000 links.
`fuse_entry_unlinked` decrements the kernel's count when the caller next runs, and `vfs_link` fails at 0 without a request. A RENAME over
a link does the same. The tests in `posix/hard_links.rs` also showed `stat` returning a count of 0. The count is too low in two cases:

- A LOOKUP or GETATTR reply that already reflects the removal is applied before the decrement.
- Another node added the link, and the kernel discarded the LOOKUP reply that said so, because a write overlapped it.

Times are for 2,000 unlinks that each leave one link, through a mount, in single runs on a loaded 32-core machine. Before: 61 µs.

| Option | Outcome |
|---|---|
| Delay replies until the caller has run | Not built. Misses the second case, and each lookup would wait for a probe of `/proc` |
| Add 1 to the count in every overlapping reply | Not built. `stat` returns a GETATTR reply's count |
| Invalidate the inode before each overlapping reply, and always refresh the count through the alias directory | Correct, 1,445 µs |
| **The same, with a refresh only if a lower bound of the kernel's count is below 2** | 71 µs |

After an invalidation the kernel does not store the reply's attributes, but `stat` returns them, so they can be exact. The bound is the
minimum over the replies since the last LINK, and shares the table of `permission_refresh`. Removing a last link does none of this.

## Costs and limits

- For at least 50 ms after such a removal, each `stat` of that file is a request. Sixteen `fstat` loops beside three linking processes
  fell from 2.4 million to 53,000 calls a second.

## A name that changes between the lookup and the removal

The kernel updates the inode that it looked up, which the request does not identify. With a remote `RENAME_EXCHANGE` in between, a file that still had a name got a count of 0
in the third round, and `vfs_rmdir` marked a surviving directory as dead, after which every create in it failed with `ENOENT`.

| Option | Outcome |
|---|---|
| Remember the last inode of each name | Rejected: another thread's revalidation overwrites it while the remover holds the old dentry |
| `ESTALE` on any mismatch | Rejected for files: the kernel retries once, and the retry can lose too |
| **Remember it by thread and name, and by name alone if the reply may have a TTL** | Kept. A file gets the protection above. Nothing clears `S_DEAD`, so a directory gets `ESTALE`, and `EBUSY` if the retry loses too |

A directory whose removal a fence discards is dead too. Its next LOOKUP has a new generation, for which the kernel creates another inode.
