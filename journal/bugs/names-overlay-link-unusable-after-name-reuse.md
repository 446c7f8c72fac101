# On overlayfs, a link is unusable once another file has its first name

Open. It is what remains of [`names/overlay-link-unusable`](names-overlay-link-unusable.md), and `names/overlay-link-unusable-after-name-reuse` shows it.

overlayfs then revalidates two dentries with the same LOOKUP, and confirming the old file would unhash the new one. Only root can read the caller's stack, so other users' mounts fail even without a reuse.
