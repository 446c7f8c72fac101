# On overlayfs, a link was unusable after a rename over another link

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

Script: `names/overlay-link-unusable-after-other-link-replaced`, which is also its test. Found by a tester (a model). Every call on the link gave `ESTALE` once the file's first name was reused.

**Cause.** The rename forces a revalidation of the removed first dentry. The mount confirmed it with a TTL of 0, which replaced [the unlimited one](names-overlay-link-unusable-after-name-reuse.md).

**Fix.** That reply has the unlimited TTL too, if overlayfs removed the name and no LOOKUP, LINK or RENAME has given it to the file again. The dentry is then known to be unhashed.

**Cost.** On a mount with an upper layer, one more table lookup for each of those requests.
