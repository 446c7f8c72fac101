# A new leader fenced a mount that reached only the other servers

It is the rest of [a tester's find](consensus-new-leader-without-clients-fences-mounts.md); testers are models. In `consensus/new-leader-fences-partitioned-mount`, one of two mounts could not reach the next leader, and lost an uncommitted write.

**Cause.** A client that did not reconnect was fenced after 1.1 leases, and the leadership moved only after 1.25. Its report did not name it, so the leader could not distinguish it from a dead client.

**Failed attempt.** An unconditional earlier transfer [postponed the fence of dead clients](consensus-leader-transfers-postpone-fence.md) for up to six leases.

**Fix.** The report has the client's id, and goes to every server that answers. `handle_leadership_request` transfers as soon as every silent client has reported. If one has not, it restarts the reporters' leases until
that one is fenced, or 1.25 leases have passed. The successor is the follower that most reporters reach, and of equal ones the next in cyclic order.

Every such early transfer counts against the server's `TransferLimiter`. So if no server reaches all clients, each transfers once, and a fence follows. The limiter resets after five leases without a report.

A client that no request waits for [has its 18 leases](operator-slow-rotation-fences-unawaited-mount.md).

**Tests.** The script, and three tests in `logmerge-testkit/tests/leadership.rs`: with a waiter and a dead client, with one common server, and with none.
`renames_finish_after_the_holder_of_the_retry_lock_or_the_leader_dies` relied on this fence, and needed [another fix](checks-retry-lock-test-lost-its-partition.md).

**Cost.** If no server reaches all clients, a wait for one of them includes up to one transfer for each server; the test allows four leases for three servers. The wire protocol changes.
