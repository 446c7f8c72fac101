# A store that was shrunk to its file size could never write

Script: `storage/shrunk-store-cannot-write`. Found by a tester (a model).

**How it showed.** After `capacity` was lowered to the size of `blocks`, as the manual allowed, `fsync` of one byte hung.

**Cause.** No zone was free and the file could not grow, so compaction had no target.

**Fix.** A store refuses a lowered capacity without an empty zone, or without room for 1 MiB of new blocks, and prints the minimum. A store that has simply filled up has the same file and must start, so the
previous capacity is now stored. The first start after an upgrade has none to compare with.

The manual's minimum was wrong and has changed. It cannot work: a log-structured store needs free space to commit a delete, and may not exceed its capacity.

**Wrong guess.** Two spare zones, and then one. Three simulation tests shrink stores further than that and still merge, so the refusal was too strict. It still counts the dead blocks that reappear at a start, so those tests now delete the `capacity` file to reach their 95%.

**Test.** The script, which now takes the printed minimum after a refusal and must then write.

**Cost.** The minimum is one to four zones larger, and more by the unusable end of each full zone.
