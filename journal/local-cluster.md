# Starting and stopping a local cluster

`cluster up` must restart exactly what died, on the same addresses, while other clusters start and stop on the same machine.

| Problem | Rejected | Chosen |
|---|---|---|
| Addresses that stay free | Port 0 gives an ephemeral port, which any connection can take while the node is down. Probing ports on 127.0.0.1 cannot see a cluster that is stopped or just starting. A machine-wide registry needs cleaning | A random address in 127.0.0.0/8 for each cluster, with ports below the ephemeral range |
| A pid file whose id is reused | Comparing `/proc/PID/cmdline` fails when the directory is renamed | The process inherits the locked pid file as standard input. Signals go through a pidfd that is opened before the lock is tested |
| `kill -9 PID; cluster up DIR` | The lock alone: a killed process holds it until its memory is released, so it would count as running | If SIGKILL is pending in `/proc/PID/status`, wait for the exit |
| Readiness | The leader's `healthy` alone: it may describe a store's previous process | A handshake with each node, then the status, then a `stat` of each mount. A child that exits fails the command with its last log line |
| `umount` returns after the commit | `fsync` alone misses a write between it and the unmount. A control socket is one more protocol | `fsync` to report errors; then wait for a lock that the daemon holds on the covered directory |
| An interrupted `format` | | `cluster.toml` is written last, and leftovers are refused, never overwritten |
| A test process that is killed | `Drop` alone leaves daemons and mounts | A shell in its own process group runs `cluster down` when its standard input closes |

None of the rejected options was built; they were rejected by reasoning. `cluster up` with the default ten processes took 0.57 s,
and `cluster down` 0.32 s (one run, debug build, busy 32-core host).
