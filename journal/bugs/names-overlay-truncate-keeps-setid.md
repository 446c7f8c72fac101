# On overlayfs, another user's truncation kept the set-id bits

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

Script: `names/overlay-truncate-keeps-setid`. Found by a tester (a model).

**Cause.** With `FUSE_HANDLE_KILLPRIV_V2` the mount relied on the request's flag. The kernel derives that from the current credentials, which overlayfs has replaced with its mounter's.

**Fix.** A truncation also clears the bits if the thread's own credentials lack `CAP_FSETID`. A copy-up truncates before it sets the mode, so it keeps them.

**Test.** The script. **Cost.** One read of the thread's status for each truncation or buffered write (not timed).
