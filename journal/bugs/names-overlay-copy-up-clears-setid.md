# An overlayfs copy-up cleared the set-id bits

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

Script: `names/overlay-copy-up-clears-setid`. Found by a tester (a model).

**Cause.** A copy-up sets the mode and then the owner. The mount clears the bits at every change of owner, and FUSE does not tell the two callers apart.

**Fix.** It keeps them if the thread's kernel stack shows a copy-up. Only root can read that, so a mount by another user still clears them, which is the safe error.
The `origin` xattr that precedes the request was rejected as evidence: any owner can set it, and would keep a set-id bit through root's `chown`.

**Test.** The script. **Cost.** Two reads of `/proc` for each `chown` of both ids.
