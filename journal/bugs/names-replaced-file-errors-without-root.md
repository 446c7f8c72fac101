# On a mount by a user other than root, `link` and `inotify_add_watch` fail on a name that another node replaces

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

It is what remains of [`names/replaced-file-false-errors`](names-replaced-file-false-errors.md). A model showed it with `names/replaced-file-errors-without-root`.

Only root can read the caller's stack. Without it, that GETATTR looks like the one of `stat`, which must not show a deleted file.
