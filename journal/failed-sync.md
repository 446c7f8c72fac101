# A restart after a failed `fdatasync`

## Problem

Linux marks the pages of a failed writeback clean and keeps them cached. A server exits at the error, but its successor read the
frame from the cache, synced nothing and appended after a hole. One dm-flakey error on each of three servers in turn lost 11 synced files.
The store indexed such records too, and then acknowledged a repeated write without writing. The scrubber verified the cache.

The simulated disk hid all this, because its next sync persisted the failed writes. It now keeps them readable and never writes them.
With that change and the old recovery code, the existing `acknowledged_blocks_survive_disk_errors_and_torn_writes` loses blocks.

## Options

| Option | Why not, or why |
|---|---|
| Rewrite the last frame at start | A store would have to rewrite whole zones, and the scrubber gains nothing |
| `POSIX_FADV_DONTNEED` alone | It is advice: `invalidate_mapping_pages` skips pages that another process maps or holds. For the scrubber it would evict the readers' pages |
| `O_DIRECT` for all I/O | Loses the cache that serves the first lookup of a new file |
| **Chosen:** `O_DIRECT` reads for recovery and scrubbing | The write path is unchanged. A start also drops the file's cached pages, so a restarted store is cold |

A block that the scrubber found corrupt is read from the disk until it is repaired. Otherwise the repair finds the cached copy and writes nothing.

A failed sync also drops the file's cached pages at once. `ext4_end_io_end` of recent kernels leaves the extent of a failed write
unwritten, and we did not want a store's retry of that range to depend on the mapping in the cached page. That loss was not reproduced.

A dm-flakey test of one store, with and without a restart after the error, passed on Linux 6.1 with the old code too, and was dropped. So
the store's loss is shown only on the simulated disk.

Two smaller holes were found by reading. A server killed between the write and the sync of a segment's end frame never synced that
segment. A process killed between a rename and the directory's sync never synced the directory. Each start now does both.
