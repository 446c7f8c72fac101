# `getcwd` returns the old name after another node has listed the new one

Open. Script: `names/getcwd-old-after-other-node-saw-rename`. Found by a tester (a model). It shows in about 90 of 100 renames.

**Cause.** Only the renaming node waits until each mount has moved its dentry. Others can read the new name earlier, and the kernel answers `getcwd` without a request.

**Failed attempt.** Each user unhashed the dentry with `FUSE_NOTIFY_INVAL_ENTRY` before it accepted the move lock. No call returned the old name, but 90 of 100 failed with `ENOENT` in a directory that existed,
and `names/remote-rename-detaches-mounts` lost all 50 mounts. It was dropped.

**No complete fix exists.** `sys_getcwd` in `fs/d_path.c` (read at commit 008673ff74a5 of Linux) runs `d_unlinked` and `prepend_path` under `rcu_read_lock`. It calls no file system and takes no lock that lasts across a request, so it returns the old path, the new path or `ENOENT`, and cannot wait.
Two kernels cannot move their dentries at one instant, so with two users one returns the new path before the other stops returning the old one.

Delaying the readers of the new name would cover a single user. It was not built: the renamer would hold the parents' locks while that user moves its dentry, and a caller there can hold the kernel's lock of the parent while it waits for them.
