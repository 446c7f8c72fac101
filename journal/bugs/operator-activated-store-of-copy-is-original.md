# `stores activate` in a restored copy brought back the original's address

A tester (a model) found it with `operator/activated-store-of-copy-is-original`, in [the fix for restored copies](../restored-copies.md).

**Cause.** A new generation overrode only the addresses in the cluster map, which lacks the removed stores.

**Fix.** It overrides theirs too.

**Test.** The scenario. **Cost.** None.
