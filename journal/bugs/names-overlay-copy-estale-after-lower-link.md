# On overlayfs, a copy gives `ESTALE` once its lower file has gained a link

With default options it needed both layers on one mount, which ended with [one kind of mount](../one-kind-of-mount.md). A tester (a model) found it with `names/overlay-copy-estale-after-lower-link`.

**Cause.** The mount [resolves the origin of a file with several links](names-overlay-index-loses-synced-write.md), whereas overlayfs stored the origin when the file had one. Refusing it lost data.
