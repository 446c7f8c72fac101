# Idle connections without credentials ended the servers

A tester, a model, found it with `stress/idle-connections-end-servers`. Under a hard `RLIMIT_NOFILE` of 4,096, 4,090 silent TCP connections made each server exit at its next Raft segment or snapshot.

A listener ran up to 4,096 handshakes whatever the limit, so they took every descriptor, and `EMFILE` from the Raft log is fatal. Enough real clients would have done the same.

- Handshakes now use at most a quarter of the limit.
- No accepted connection, authenticated or not, may keep a descriptor in the top eighth. That reserve is for files and outgoing connections.
- Fewer slots make it easier to exclude real peers. So while all are in use, the oldest handshake is aborted after a quarter of a lease instead of a whole one. A sustained flood can still delay new connections.

The script shows the first change, and `idle_connections_at_the_handshake_limit_do_not_exclude_a_client` the third. A node accepts an eighth fewer connections under a given limit.
