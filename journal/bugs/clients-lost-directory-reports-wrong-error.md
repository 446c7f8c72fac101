# An open directory that a fence had discarded gave `ESTALE` or `ENOENT`, not `EIO`

Found by a tester (a model), for `fstat`. The test is `clients/lost-directory-reports-wrong-error`. It showed the same for `fchmod` and `flistxattr`, also on regular files. `getdents` gave `ENOENT`, and a second `fsync` of the directory succeeded.

The kernel sends no handle with the first three calls, so they were treated like a path walk that meets a deleted inode. After a fence, such an `ESTALE` now becomes `EIO` if the mount has a handle of that inode. Listing and `fsync` check the directory's handle.

Cost: after a fence, each such error scans the open handles. A working directory that was lost also gives `EIO` while any process has it open.
