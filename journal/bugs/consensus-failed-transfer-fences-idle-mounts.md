# A leadership transfer that could not succeed fenced every mount

A tester (a model) found it with `consensus/failed-transfer-fences-idle-mounts`. It was a regression. The successor could not get the old leader's vote, so that one started a new term, in which every client was unreported.

**Fix and cost.** See [the first account](consensus-new-leader-without-clients-fences-mounts.md). **Test.** The script.
