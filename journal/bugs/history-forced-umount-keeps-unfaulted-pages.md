# After `umount -f`, a mapping without a descriptor returned old data

Script and test: `history/forced-umount-keeps-unfaulted-pages`. Found by a tester (a model).

**Cause.** The eviction after an abort reaches a page through a page table entry or a descriptor. A cached page with neither stayed valid for the kernel.

**Fix.** For a file without a descriptor, the mount reads a byte of each mapped page through `/proc/PID/mem`, and then pages the mapping out.

**Cost.** One system call for each page of such a mapping. The mount waits for the eviction for at most half of a lease, so a very large mapping can keep pages.
