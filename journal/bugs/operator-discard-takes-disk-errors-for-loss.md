# `discard-lost-metadata` took a failing disk for a lost node

A tester (a model) found it with `operator/discard-takes-disk-errors-for-loss`. While the stores' disks failed every read, the command listed the intact root as lost, and `--confirm` erased all 20 synced files.

**Cause.** `is_block_lost` counted each answer without the block as proof, also `Unreadable`, which a disk gives when it fails as a whole.

**Fix.** That answer counts as none, and the command names the store. A bad sector on a disk that otherwise works still counts as lost.

**Test.** The scenario. **Cost.** A store whose disk has failed for good must first be started on an empty directory, as a dead one must.
