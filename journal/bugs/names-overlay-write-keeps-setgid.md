# On overlayfs, setgid without group execute permission survived a non-member's write

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

Script: `names/overlay-write-keeps-setgid`. Found by a model. After a write by a user outside the group, a file of mode 2767 kept that mode, where ext4 gives 767.

**Cause.** overlayfs sends the request with its mounter's uid, and root may keep the bit.

**Fix.** If the thread's own uid differs from the request's, its credentials must permit the bit too. That applies to every request that clears set-id bits: writes, truncations and changes of the owner.

**Test.** The script. **Cost.** More reads of `/proc`, only for a file with such a mode.
