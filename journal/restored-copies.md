# Keeping a restored copy away from the original

A copy of all disks has the original's cluster id, credentials and replicated state. That state has three kinds of address: the published voters, the stores of the cluster map, and the registered shard servers.
[The first fix](bugs/operator-rollback-of-copy-stops-original-cluster.md) guarded one use of one kind, and its tests checked one effect. Published addresses then undid it unnoticed. So this time the test is the property:
`operator/restored-copy-connects-to-original` puts listening sockets at all of the original's addresses, and fails if any gets a connection.

| Address | Rule | Rejected |
|---|---|---|
| Voter | A server passes on a published address only if its own file has it. Otherwise it sends an empty one, or before version 6 ends the list | Sending its own file's address instead: an edit on the leader would redirect every node before the new server has caught up. Resetting the published list in a new generation: a follower answers before there is a leader |
| Store | The first act of a new generation's leader is `OverrideStoreAddresses`: each address that neither its file nor a store's report confirms becomes the file's, or empty. The store's next registration ends that | Filtering the map wherever it leaves the state: that is seven places, the confirmations are lost at each failover, and a client keeps a filtered map until the next epoch. Replacing the registered address: the host is the default failure domain, so a restart would move replicas |
| Shard server | A new generation removes them before it makes its shard, and a host calls no removed server | |

A restore always forms a new generation, so the store's rule costs nothing at a failover. After a restart of all servers, a running store that their files lack registers again, which raises the epoch of its groups once.

The override is a command of version 6. A copy of an earlier version still connects to the original's stores. Those refuse its writes by the generation's nonce, and get no witness record.

A second defense is for a copy whose file still names the original's servers: the leader refuses a store's new address that its file lacks, while the store at the current one reports. Such a move waits up to 5 s for that silence.
The first version also refused empty stores, and two tests showed that one of those deliberately replaces a running store. So only a store with blocks is refused.
