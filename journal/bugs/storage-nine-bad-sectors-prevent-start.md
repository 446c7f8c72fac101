# A store with 9 unreadable sectors did not start, although the limit is 64

Script: `storage/nine-bad-sectors-prevent-start`. Found by a tester (a model).

**Cause.** Recovery counted failed reads of 512 bytes. Direct I/O widens each to a page, so one sector counted 8 times, and more in a zone that is read twice.

**Fix.** It counts distinct pages. The simulated disk has no such alignment, which is why the unit tests passed.

**Test.** The script. **Cost.** None.
