# Background work fenced a cut-off mount that no call waited for

A model found it in the control of `consensus/failover-sweep-fences-unawaited-mount`. In `consensus/sweep-fences-unawaited-mount`, a mount with a removed file open lost its uncommitted writes after 1.1 leases instead of 18.

**Cause.** `Shard::build_report` counted every lock request as a waiter, and also each answer of `check_open_elsewhere` that found an opener. Three tasks that no call waits for caused those: the sweep of orphans, the deletion of an
orphan after its last close, and a mount's check for removed FIFOs. A model found the last two in the code.

**Fix.** They run under `run_in_background`, which marks their lock requests. A shard reports those waits, and the openers, separately. `SoftState::finish_tick` counts them only while a change lacks space, or after 18 leases,
which ends the wait for a client that renews but reaches no store. A change that lacks space waits for that fence and the merge, so a dead client's orphan causes no early `ENOSPC`.

**Not changed.** A mount's rechecks after its own fence, and its path updates, still count as waiters: calls and other nodes' renames wait for them.

**Tests.** The script, `consensus/fifo-check-fences-unawaited-mount`, and `logmerge-fs/tests/library/orphans.rs`.
`unlinked_open_file_survives_a_failover_and_is_freed_when_its_node_dies` is unchanged, and now waits 72 of its 120 s for the fence.

**Cost.** With enough free space, a dead client's orphans keep their space for 18 leases, and so can [the later orphans of the list](storage-dead-mount-blocks-all-orphan-deletion.md). The wire protocol changes.
