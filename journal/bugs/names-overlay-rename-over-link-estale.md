# On overlayfs, a rename over a link fails once another file has its first name

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

It is what remains of [`names/overlay-link-unusable-after-name-reuse`](names-overlay-link-unusable-after-name-reuse.md). A model showed it with `names/overlay-rename-over-link-estale`.

`fuse_dentry_revalidate` ignores the TTL for the target of a rename or an exclusive creation, and in a call that is repeated after `ESTALE`. That LOOKUP does not say whether it revalidates the removed dentry or the new one.
Only root can read the caller's stack, so other users' mounts fail every call on the link, even without a reuse.

The caller's arguments, which [identify an `O_TMPFILE` file](names-overlay-rename-over-open-tmpfile-einval.md), were considered and not tried. Here a wrong choice would unhash the new file's dentry, and each lookup of a reused name would have to read `/proc`.
