# A capacity that is lowered during the upgrade is not checked

Script: `operator/capacity-unchecked-at-upgrade`. Found by a tester (a model).

**How it shows.** A store's capacity is lowered to its file size at its first start in format version 3. Every commit then waits until the capacity is raised.

**Cause.** The [check](storage-shrunk-store-cannot-write.md) compares with the previous capacity, which version 2 did not store.

**Open.** Without it, such a store looks like one that has filled up, whose dead blocks reappear at a start. Refusing both would keep data of version 2 from opening. The leader knows the previous capacity,
so a check at registration is left to try.

**Test.** The script, as an expected failure.
