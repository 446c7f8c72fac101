# After a fence, stores through a mapping overwrote the next lock holder's data

Script: `clients/lost-flock-mapped-store-overwrites`. Found by a tester (a model).

**Cause.** The check of writebacks ignored inherited locks, and ended when the lost lock was closed, although modified pages were still in the kernel.

**Fix and cost.** Those of [the other holders of a lost lock](clients-lost-flock-other-holders-overwrite.md). **Test.** The script, which has both cases.
