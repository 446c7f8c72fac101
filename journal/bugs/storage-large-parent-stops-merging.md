# With large nodes, a full file system never freed space

Script: `storage/large-parent-stops-merging`. Found by a tester (a model).

**How it showed.** With 64 KiB parents and leaves on 128 MiB stores, no task of a round was ever spliced.

**Cause.** A parent's leaves are spliced together, so their copies must fit beside them. The merge reserve ignored the node sizes.

**Fix.** Admission reserves at least one cut and one parent's leaves, up to half of the capacity, which holds a copy of the whole tree. It uses the leader's settings, so parents that were written under larger
sizes than the current ones are not covered.

**Test.** The script.

**Cost.** None with the default sizes. With the largest, up to 77 MiB are reserved instead of 16.
