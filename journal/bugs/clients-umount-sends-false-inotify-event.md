# An unmount sent `IN_CLOSE_WRITE` for a name of 256 bytes to watches of the root

Script and test: `clients/umount-sends-false-inotify-event`. Found by a tester (a model). A regression from [the unmount hook](clients-umount-system-call-skips-commit.md).

**Cause.** The hook file was a child of the root, and its close notifies the watches of its parent.

**Fix.** The file is in a directory that exists only in the kernel's cache. By the code, a `fanotify` mark of the whole file system still gets the event. **Cost.** None.
