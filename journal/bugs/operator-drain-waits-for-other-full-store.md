# `stores drain` never returned while a second store's disk was full

A tester (a model) found it with `operator/drain-waits-for-other-full-store`.

**Cause.** A move starts and ends only when the group's other stores have its blocks, which a store that cannot write never does.

**Fix.** In a group that an inactive store is leaving, `plan_group_change` also replaces a store that lacks blocks and cannot write. Such a store is the target of no move. Both keep their blocks until all three current replicas are intact.

**Test.** The script. **Cost.** A write error during a drain can move some groups off an active store, which gets its share back later.
