# A leader change restarts the wait for a dead client

Open. It includes K28. In `consensus/failover-extends-wait-for-dead-client`, the leader is stopped 0.7 leases after a mount is killed, and a write waits about 1.8 leases instead of 1.1.

**Cause.** Renewals are not replicated, so a new leader must assume that its predecessor renewed every lease at the last moment.

Two fixes were designed and not built. Replicating that a client is silent leaves up to 1.4 leases, since silence takes time to detect. Passing the lease ages on in a transfer does not cover a crash, and would fence
the healthy clients for whose sake an unreachable leader steps down.
