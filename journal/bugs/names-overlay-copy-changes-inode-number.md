# On overlayfs, a copy's inode number changes after a mount with a cold cache

Open. A tester (a model) found it, and `names/overlay-copy-changes-inode-number` shows it. It is the cost of [refusing the origin's handle](names-overlay-copied-file-estale-after-remount.md).
Resolving the handle was built first, and made every call on the copy fail with `ESTALE`.
