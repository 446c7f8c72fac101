# A directory kept its old name after a move below a covered path

A tester (a model) showed it with `mounts/move-below-covered-directory-is-not-followed`, which is also its test.

**How it showed.** A node had another mount on `archive`, and another node moved a job's directory there. With a second mount of the same cluster on top, the old name kept resolving, and `rm -rf` of it deleted the
moved files. With a tmpfs on top, the job lost its submount and its working directory.

**Cause.** The mount moves a dentry by looking up its new path. That walk entered the covering mount, and compared the inode number without the device.

**Fix.** `OwnMount::open_path` opens one name at a time with `RESOLVE_NO_XDEV`. At a mount point it opens the covered directory by its file handle, and continues from there. Dentry moves, exchanges and temporary
names all use it, and a permission refresh uses it last. So those walks no longer wait for another file system, and a directory that is itself a mount point needs no backoff.

| Rejected on paper | Reason |
|---|---|
| A walk in a clone of the mount (`OPEN_TREE_CLONE`) | It fails for an unbindable mount and for one of another namespace, and each clone ends with an RCU grace period |
| Only a check of the device | The dentry would stay at its old path, and the next lookup would detach its submounts |

**Cost.** Two system calls for each name of the path, with the same requests.
