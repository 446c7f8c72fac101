# `getcwd` is old on a fenced mount

Open. It is what remains of [K5](known-k5-getcwd-and-parent-are-old.md), and `names/getcwd-old-during-fence` shows it.

A mount that is stopped or cut off cannot know the new path, and [nothing can make `getcwd` wait](../directory-moves.md#a-mount-past-its-lease-g22). The watchdog could unhash every directory, which gives `ENOENT` instead and detaches all submounts.
