# On overlayfs, setgid without group execute permission survives a non-member's write

Open, found by a model. In `names/overlay-write-keeps-setgid`, a user outside the group writes to a file of mode 2767. With the upper directory on ext4, the mode becomes 767. On a mount it stays 2767, also with `--legacy-kernel`.
The bit is cleared without overlayfs, or if the group may execute the file.

**Probable cause,** not traced. overlayfs writes with its mounter's credentials, so the request does not show that the writer is outside the group.

No fix was attempted.
