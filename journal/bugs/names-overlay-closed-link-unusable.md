# On overlayfs, removing a file's first name broke its other links

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

A tester (a model) showed it with `names/overlay-closed-link-unusable`, which is also its test. The cause and the fix are those of [`names/overlay-link-unusable`](names-overlay-link-unusable.md).
