# `getcwd` is old on a fenced mount

Open. It is what remains of [K5](names-getcwd-and-parent-are-old.md), and `names/getcwd-old-during-fence` shows it.

**No fix exists.** A mount that is stopped or cut off cannot know the new path, and a rename must not wait for it beyond its lease. `sys_getcwd` in `fs/d_path.c` (read at commit 008673ff74a5 of Linux) runs `d_unlinked` and `prepend_path` under `rcu_read_lock`, and calls no file system.
So [nothing can make it wait](../directory-moves.md#a-mount-past-its-lease-g22), and its only other result is `ENOENT`, from an unhashed dentry.

The watchdog would have to unhash every directory in each outage. `d_invalidate` then detaches all submounts, as [an attempt with single directories](names-getcwd-old-after-other-node-saw-rename.md) showed, and `..` stays old.
