# `umount(2)` gives `EBUSY` during another node's rename or `chown`

Open, and known from an earlier release. `names/umount-busy-during-remote-rename` shows it in 3 of 10 calls.

The mount applies such a change by walking its own paths, and each walk refers to the mount. The `umount` program sends a STATFS first, which pauses the walks. The system call sends nothing.
A detached clone of the mount would not help, because creating it is a walk too, and keeping it hides the unmount.
