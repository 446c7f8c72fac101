# A library future that was not polled blocked other clients for 18 s, and got its client fenced

A tester (a model) showed it on real programs as `clients/unpolled-future-fences-client`. It had been seen once before.

**Cause.** A grant pins an operation's locks, and only a poll or a drop of its future ended that.

**Fix.** Each lease renewal ends the pins of operations that have not been polled for a twentieth of a lease. One that waits for slow loads is polled five times as often.

**Test.** `future_that_is_not_polled_releases_its_locks`, the same steps in simulation. An older test expected that fence, and a wait of at most four leases. As `suspended_read_releases_its_lock_while_other_reads_of_its_client_progress` it expects no fence, and half a lease.

**Cost.** One pass over the blocked operations at each renewal.
