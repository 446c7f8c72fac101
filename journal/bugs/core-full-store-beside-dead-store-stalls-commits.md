# A full store beside a dead one stalled commits for minutes

A tester (a model) found it with `core/full-store-beside-dead-store-stalls-commits`: an `fsync` of 1 MiB took 40 to 220 s, although half of the placement groups were writable.

**Cause.** A writer avoided only groups in which two stores did not answer. One refusal and one dead store waited for the write timeout of 20 s, and half of the next segments did the same.

**Fix.** A store that has answered a write with an error counts as failed for a lease. That covers a full disk, a write error and a hung disk, which the store reports after a lease.
A success does not clear the mark, since a full disk accepts some writes. If the marks leave under a quarter of the groups, only silent stores count, as before:
after a power failure every store briefly refuses writes, and that must not hide two dead ones.

**Test.** The scenario. **Cost.** A store that has recovered is avoided for up to 10 s, and only in groups with a second failed store. The first write to a hung disk still waits for about a lease.
