# Adding, draining and replacing stores

The cluster map was computed once, from the configuration. An operator needs to change it under load.

## Moving a replica

| Option | Why not, or why |
|---|---|
| Copy to a fourth replica first, then switch | Two epoch changes for each move, and writers need a rule for a replica that does not count |
| Switch the writers at once; the old store stays readable as a leaving store | Chosen. One epoch change, and reconciliation already copies whatever a store lacks |

The old store is released when all three current stores have reconciled, not only the new one: a block may have been durable on
the old store and one other. The release raises the map's epoch but not the group's, so it refuses no commit.

Every epoch change makes writers and merge attempts repeat their unpublished writes. Moving a few groups at a time would limit the
traffic, but would do that 256 times or more. So one command moves all the groups that can move, and the receiving store limits its
own rate. The cost: the old stores free their space only at the end. Neither alternative was measured.

The leader plans from its soft reports and proposes explicit moves with the map epoch that it saw. A store restart in between raises
the epoch and voids the plan, since that disk may now be empty. Planning inside the state machine would have made the policy part of
the stored format.

## A dead store

Restoring as many groups as fit would consume all free space and turn a degraded file system into a full one. So a dead store is
replaced only if a drain of it would be accepted. The first rule, "replace a store only when the other two have reconciled", would
never repair a group with two dead stores; a store that is both down and inactive therefore does not block.

## Two processes with one store index

A store can move to a new address with an empty disk. If its old process still runs, that one reports complete progress under the
same index, and the leader would release replicas on its word. A store now stops reporting when the map has another address for it.

## A server's new address

With three servers and one dead, restarting another to read the new address loses the quorum, and 600 clients would need a remount.
Replicating the addresses does not help a node that starts with an old file, so the file must be copied anyway. Each process
therefore reads `servers` again once in each lease, and the transport redirects connections. A reordered list is refused, since one
server could then answer under two indexes.

## When a store has caught up

The audit filled a store's disk. The store lacked 1,015 blocks and `status` said healthy, because the leader compared its progress only
with the ledger version at which it had come up. Servers had the same rule, so a follower whose `fdatasync` hung was caught up too.

| Rule | Why not, or why |
|---|---|
| `missing_blocks == 0` | A block is published with two replicas, so under load the third store often lacks one |
| At most N versions behind | A version is no unit of time: N is too small for a busy cluster and never reached in an idle one |
| Reach the leader's position within a timeout, repeatedly | Chosen, for stores and servers. It needs one position for each node. Detection takes one to two timeouts |

Lag alone misses three cases, so the store's report has a field for each:

- With all disks full nothing is published, so no store lags. The store reports its last write error, or a write that hangs. The error expires
  after a lease instead of at the next success, since a full disk accepts some writes, and an idle cluster may have no next write.
- A store that one client cannot reach fetches each block in time. The leader watches its count of fetched blocks. A client that commits less
  often than once in a lease is not noticed.
- A corrupt block is older than the store's progress.

During 45 s of `bench churn --clients 30` and repeated 150 MiB writes through a mount, on one 32-core machine at a load average of 240, all 55
samples of `status` were healthy. Not measured: a ledger so large that a full pass takes a lease, which would show as lag.

Drain, removal and replacement never used `caught_up`; they compare reconciled epochs, which a full store cannot reach. They did share the
third gap: a leaving store was released although a current one had found corrupt blocks after reconciling. The release now waits. Lowering the
reported epoch instead would also have stopped the replacement of a dead store, for as long as one block is lost.

## Fences during a store outage

A client that answers no revocation is fenced, so that one that reaches no store does not block the others. With two stores down that hit every
healthy client whose change was awaited: the audit counted 20 fences and 85 lost writes in 200 s. A client cannot tell its own partition from an
outage, but the leader can, from the stores' reports. It now restarts all revocation deadlines while any group is unwritable. It does not know which
groups a commit needs, so during a partial outage a stuck client that still renews its lease has to be evicted by the operator.

Stores that are up but slow had the same effect: `ls -l` fenced a node that was streaming a file at 6 MB/s. Here the client has the evidence. If its oldest
revocation has waited a quarter of a lease for a commit, it requests an extension whenever another batch has become durable.

## Stores that report but cannot serve

A store behind a firewall registered and pulled its share over its own connections, and commits then hung. The leader now connects to each store twice in
a lease, and moves groups only to stores that it has reached.

After `rm -rf` of a data directory, a node kept syncing its open files and acknowledging commits. Listing the directory periodically would miss a single
deleted file and still acknowledge some commits, so each sync now checks the file's link count. The cost of that `fstat` was not measured.
