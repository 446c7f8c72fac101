# On overlayfs, a truncation from a user namespace kept the set-id bits

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

Script: `names/overlay-namespace-truncate-keeps-setid`. Found by a tester (a model).

**Cause.** [The first fix](names-overlay-truncate-keeps-setid.md) accepted `CAP_FSETID` of any user namespace, on the wrong guess that such a thread always has an unprivileged mounter.

**Fix.** Both kernel modes use one check. **Test.** The script. **Cost.** Two more reads of `/proc` for each truncation by root.
