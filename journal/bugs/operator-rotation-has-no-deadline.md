# A connected node kept old credentials valid for good, and a restart cut nodes off

A reviewer (a model) listed both as promises that the [rotation's design](../credential-rotation.md) had weakened.

**Cause.** The earlier credentials ended only when no connected node used them, and existed only in memory.

**Fix.** Each new `ROLE.pem` has the end of a grace period, 1 h by default, and that role's earlier key. A node drops the earlier credentials at that time, and one that starts before it has them too.
`credentials rotate` prints the time and the nodes, and `credentials status` the time. A second rotation does not extend the first one's period.

A node that restarts after the rotation is complete drops them as soon as most voters say that they have, after half a lease. If all servers restart, they accept them again for three leases, or while a holder stays connected, but never past the stated time.
`credentials status` fails meanwhile; before, it succeeded although mounts were cut off.

Earlier builds ignore the new sections, since they have no PEM delimiter. They precede the first certificate, because an earlier build's `credentials rotate` copies all that follows the second into every role's file.
A node of an earlier build enforces no grace period.

**Tests.** `operator/rotation-has-no-deadline`, `operator/restart-during-rotation-cuts-off-mount`, and three in `tests/rotation.rs` of `logmerge-rpc`.

**Cost.** A node without its new file is cut off after the grace period. The time is read from each node's wall clock. A leaked new file also has its role's earlier key.
