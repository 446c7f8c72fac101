# A leader with a hung disk kept leading

A tester (a model) saw its memory grow, since it took no checkpoint.

**Cause.** Its followers formed the majority. Only 16 MiB of unwritten entries ended its term, which takes long at a low rate.

**Fix.** When its write is a lease old, and the followers have committed an entry that it has not stored, it passes the leadership on. If their disks hang too it stays, since no election would finish.

**Tests.** `leader_with_a_hung_disk_is_replaced_and_counts_as_down`, `leader_stays_while_every_disk_hangs`. **Cost.** One failover.
