# An unlink deleted a file that a rejoined library client had open

A tester, a model, found it with `locks/library-open-file-deleted-after-rejoin`. Another node unlinked the file 20 s after the rejoin, and the library's next read failed with `EIO`.

A client learns who has a file open from its exclusive grant. The other node got that grant during the fence and kept it. The rejoined client reported
its open inodes to the shard, which tells no holder. Mounts were safe, since they read each open inode after a reconnection.

A library client now also locks each inode that was open at its fence, as soon as it has reported it. That revokes the old grant. An unlink before this
revocation still deletes the file, like one during the fence.

The script and `file_that_was_locked_during_a_fence_counts_as_open_after_the_rejoin` show it. A rejoin costs one lock request for each open inode, in the background.
