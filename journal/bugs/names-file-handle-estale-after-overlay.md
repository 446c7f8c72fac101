# A user's mount resolves no uncached file handle once it has had an upper layer

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

A tester (a model) found it with `names/file-handle-estale-after-overlay`, in [the refusal of origin handles](names-overlay-copied-file-estale-after-remount.md).

**Cause.** Such a mount cannot read the caller's stack, so it cannot tell `open_by_handle_at` from overlayfs. The refusal is kept: without it, every copied file fails in plain use of the overlay.
