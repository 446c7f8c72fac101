# `O_DIRECT` writers on two nodes stalled for 1.25 s at a time

Found by a tester (a model) with `programs/direct-writers-stall`: 19 of 2,110 writes took over 1.2 s. Afterward, none of 5,055 did.

A release waited for the inode's kernel lock, unless a write or a resize was holding it. `lseek` and `setxattr` hold it too, while their requests wait for that release. Every request whose
sender holds the lock now ends the wait.

That list was incomplete. Without `CAP_SYS_PTRACE`, `concurrent_writes_with_an_append_flag_lose_no_record` stalled in the GETXATTR that starts a write through the page cache, which does not
show who holds the lock. So any request that waits for admission ends the wait too, and the barrier finishes in the background.

Test: the script. No cost.
