# `logmerge umount` kept the mount, and named no inode, after a lost change of its root

Script and test: `clients/umount-keeps-mount-after-loss-in-root`. Found by a tester (a model). A second call unmounted, and exited with status 0.

**Cause.** The command commits with an `fsync` of the root. That reported the root's own loss, which looked like a failed commit, and removed it from the list of losses.

**Fix.** `commit_changes` reads that list first, and repeats an `fsync` that fails with `EIO`. If that succeeds, the command unmounts and reports the loss. **Cost.** One more request.
