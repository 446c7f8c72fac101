# A direct read from another mount into a shared mapping is lost

Script: `pages/read_from_another_mount_into_mapping_lost`. Found while fixing the original bug.

This is what remains of [pages/read_into_mapping_lost](pages-read_into_mapping_lost.md), which has the cause and the attempts.

**Open.** The other mount fills pinned pages, which this mount may drop meanwhile, and this mount does not learn of that read. No fix has been built.

**Test.** The script, as an expected failure.
