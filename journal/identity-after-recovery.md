# Ids after a recovery, and the identity of a store

An audit on real processes found three defects. `logmerge-testkit/tests/identity.rs` covers them.

## A recovery reused ids

With a survivor that lagged, the ledger allocated segment ids under which the stores still held the lost commits' blocks. A store
acknowledged a write of a known id without comparing it, so new, synced files gave `EIO`. The earlier test always recovered from the leader.

| Question | Rejected | Chosen |
|---|---|---|
| How the state learns of a recovery | A command after `recover`: a crash can omit it, and a start with a majority of empty disks has no `recover` | A Raft entry before the formation's membership entry |
| Where ids continue | Asking the stores: one may be down, and none knows client ids. A fixed increment, or the generation: two recoveries from one disk copy give the same ids | The time in microseconds |
| Clients that the survivor never knew | Delaying registrations: each later leader would have to know whether the delay is over | The formation waits for the longest possible lease |
| Moves that the survivor missed | Trusting its map: the only stores with a group's blocks would drop them | Every store is a leaving store of every group, also one that registers later with blocks |
| A repeated write | A checksum in the index: 24 bytes a block instead of 16 | Reading the stored block |

Tree ids and sequences are not skipped. Tree ids must be consecutive and end with a registration, and no item with a lost sequence is read again.

**Not solved:** a survivor that missed a merge refers to freed blocks. Freeing only what every server has seen freed would let one dead
server fill the stores. The stores report the blocks as lost, and a restart finds those whose zones are not yet reclaimed, since a drop changes only the index.

## One store counted as two replicas

The handshake now names the store. Refusing a duplicate address at registration would miss two names of one machine, and would
forbid exchanging two disks. Servers needed no change: every Raft request names its target, and a probe checks the index of the answer.

## A replaced store displaced its replacement

The last registration won, and a store registered only at its start. A list of replaced disk ids would need a new identity file, and would miss an old
machine with an empty disk. Instead the leader refuses a former address while the store reports from its current one, and a store
registers again whenever the map lacks its address. Either process is safe as the holder, since each registration raises the epoch.
