# `logmerge umount` failed if the mounted subdirectory had been deleted

A tester (a model) showed it with `clients/umount-fails-for-removed-subdirectory`, which is also its test.

A fence ends the pin of the root, so another node can delete it. The command then could not open the mount point for its `fsync`, and gave up.
It now skips the steps that need the root, unmounts, and waits for the exit of the process, which commits. If a bind mount remains, that wait times out.
