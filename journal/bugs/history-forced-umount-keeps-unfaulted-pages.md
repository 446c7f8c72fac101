# After `umount -f`, a mapping without a descriptor returns old data

Script: `history/forced-umount-keeps-unfaulted-pages`. Found by a tester (a model).

**Cause.** The eviction after an abort reaches a page through a page table entry or a descriptor. A cached page with neither stays valid for the kernel.

**Open.** No fix has been built. One to try is to fault such pages in before their eviction. **Test.** The script, as an expected failure.
