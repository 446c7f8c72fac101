# After `umount -f`, a mapping without a descriptor returned old data

Script and test: `history/forced-umount-keeps-unfaulted-pages`. Found by a tester (a model).

**Cause.** The eviction after an abort reaches a page through a page table entry or a descriptor. A cached page with neither stayed valid for the kernel.

**Fix.** For a file without a descriptor, the mount reads a byte of each mapped page through `/proc/PID/mem`, and then pages the mapping out.

The first version did so past the end of the file too. A tester (a model) showed that a mapping of 1 TiB then used up the time (`history/forced-umount-large-mapping-keeps-old-data`).
Each mapping is now clipped to the kernel's size of its file, and the shortest comes first.

**Cost.** One system call for each such page. The mount waits for the eviction for at most half of a lease, so the mapping of a very large file can delay writers that long, and keep pages.
