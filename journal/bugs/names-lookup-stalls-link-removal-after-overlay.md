# Removing a hard link was slow, and could stall, on a mount that had had an overlay

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

Script: `names/lookup-stalls-link-removal-after-overlay`, which is also its test. Found by a tester (a model), in an unreleased build. Each such removal took 7 ms instead of 0.1 ms, and an eighth of a lease if another process looked the name up.

**Cause.** [The update of the dentry's TTL](names-overlay-link-unusable-after-name-reuse.md) ran for every removal. After another lookup has unhashed the dentry, its thread waits for the parent's lock, which the remover holds.

**Fix.** It runs only if the caller's stack shows overlayfs. Such a removal still takes that time, and can still stall.

**Cost.** Mounts by other users cannot read the stack, and lose the update. On a mount that has had an upper layer, each removal of a hard link reads `/proc`.
