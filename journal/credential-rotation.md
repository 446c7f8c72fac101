# A rotation that cuts no node off

**Problem.** A node refused the old credentials as soon as it had the new file, so a mount that got its file a lease later was fenced. [Committing each change meanwhile](bugs/operator-slow-rotation-fences-mount.md) saved
its writes, but not its file locks, its mappings or a library client's changes. It also needed three messages and a mode of the mount.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| Sign the new authority with the old one | The old key is discarded, so that no role can obtain another |
| Put the old key in the new file, and distribute a second file to end the rotation | Two copies to every machine. If the second is forgotten, the old credentials stay valid |
| The same, with an automatic end | Each restart would accept the old credentials again, unless every node stored that end |
| Each node drops them when none of its own connections uses them | A follower would drop them while a late mount is connected only to the leader |
| **Keep them in memory, until the voters have had no such connection for three leases** | A node that restarts during the rotation is cut off from those that have not switched |

The new file names the authorities that it replaces, and a forced rotation names none. A flag for "forced" would not do: a node that missed the forced file and loaded a later one would keep the leaked credentials.

A node asks the voters itself, instead of waiting for the leader's order. Stores, workers and relayed clients then need no message of their own, and no state is replicated.

**Cost.** Whoever holds the old credentials can keep them valid by staying connected. So a leak needs `--force`, and `credentials status` names each such peer.
A [grace period](bugs/operator-rotation-has-no-deadline.md) in the new file later bounded that, and made it safe to put the old key there.

**Tests.** `operator/slow-rotation-loses-file-lock`, which was an expected failure, and `tests/rotation.rs` of `logmerge-rpc`.

**A mistake.** A connection with earlier credentials was taken to show that its peer had not switched. But a server can switch between refusing a node's new credentials and accepting its old ones. Both ends have then switched,
nothing ends that connection, and the rotation never completes. The first full test run met this once. A node now tries its newer credentials again after such a connection is up, at the cost of a third handshake during a rotation.
A test that moves the server's switch through the handshake in steps of 5 ms failed before the change.
