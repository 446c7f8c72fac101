# Nodes with different settings

The docs said to give every node the same `lease`, which a rolling restart cannot do. The audit lowered it that way: the new leader fenced
an isolated mount after its own shorter lease, and the mount read old data after a remote `fsync`. A mount with 20 s against the servers' 3 s
hung, because its margin, a quarter of its own setting, exceeded the granted lease.

| Option | Why not, or why |
|---|---|
| Refuse any difference | Changing `lease` would need a stop of the whole cluster, and mounts outlive even that |
| The leader grants its lease, and the state keeps the longest outstanding one | Needs a rule for lowering that value, and a mount would have to change its margin, watchdog and kernel TTLs while it runs |
| The client's own setting, stored at registration | Chosen. The duration never changes for a client id, and the client has one value instead of two |

Reading every use of `lease` found three more dependencies between nodes:

- A Raft leader read without a round trip for 80% of its own election lease, while a follower with a shorter one could already vote. It now assumes the
  shortest accepted setting: 216 ms instead of 720 ms by default. Only directory times are read that way. The effect on latency was not measured.
- The leader held a worker's poll for longer than the worker waited, so an abandoned poll could get the task. The poll now names the worker's lease.
- A relay's heartbeats were too rare for a client with a shorter lease. They now follow the shorter of the two.

The handshake refuses a ratio above 4. That bounds the followers' election lease, and keeps the renewals of merge attempts and `fsck` snapshots, five
in a lease, within the leader's timeout without a duration in each message.

Every other setting is a local policy: decoders accept any node size, and admission treats a backlog above a lowered limit as full. In every fourth seed
the simulation draws the settings anew for each process.
