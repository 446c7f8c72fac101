# The server restart rule

## Problem

Raft assumes that a disk keeps what was synced. A server restored from an image, or started on an empty directory, can vote for a
leader that lacks an entry which it had acknowledged, and it cannot tell that its disk is old.

## Options

**The first design, on paper only.** With a leader, rejoin under a fresh Raft id. Without one, wait for all servers, keep the old id,
treat the highest reported term as voted, and vote only for a log as recent as the best reported. Two cases made it hard. The best
log may belong to a learner, so a candidate must fetch it, outside Raft. And a server with an empty disk does not know its old id,
while the other logs may disagree about it in the middle of a membership change.

**Chosen: a Raft id never survives a restart.** When all servers are up and nobody can be elected, every running server also takes a
fresh id, and the holder of the best log appends a membership of the new ids, in a new generation of terms. No log is fetched.
Votes need not be stored, so an election on an idle log costs no `fdatasync`. `recover` is the same formation with some answers
waived, and so is the first start. The cost: a server that stayed up reloads its snapshot.

Two details came from counterexamples on paper:

- A second round of probes is not enough; every server must *store* the generation before its entry is written. Otherwise the entry
  of an abandoned formation can return on an old disk and outrank committed entries.
- A server that was declared lost can return with a snapshot of commands that the cluster has since forgotten. Raft never undoes a
  snapshot, so a disk that missed a generation is discarded.

## Checks

`tests/restart_model.rs` runs the decision functions of `restart_rule.rs` over an abstract Raft with three servers. A fault is a
restart of one or all servers, an old or empty disk, a needless election, or an activation by a leader without a quorum.

| Faults per run | States | Search depth | Result |
|---|---|---|---|
| 2 (the default) | 328,904 | 40 | Safe and live |
| 3 | 11,252,415 | 56 | Safe and live |

| Planted change | Shortest counterexample |
|---|---|
| Vote from an empty disk | Loses a committed entry in 13 steps |
| Vote from an old disk | The same, 12 steps |
| Form a generation with a majority | The same, 13 steps |
| Running servers never take a fresh id | No leader with all servers up, 6 steps |

The model has no message queues, snapshots, `recover` or five-server clusters. The cluster tests run those on the real code, in a
simulation. 372 seeds of 60 random steps each (crashes, partitions, old, empty and corrupt disks) found no violation. Of three
planted bugs, a skipped `fdatasync` failed 11 of the 35 tests, a leader lease five times too long 2, and a formation by a majority 3.
The 16 default seeds found the first two but not the third; only the directed tests did.

## What went wrong

- The coordinator's first vote was derived from its log before the generation's entry was appended. It campaigned with a term below
  that entry's, and no cluster started.
- Seeding openraft's runtime did not make runs repeatable: one seed gave 2,053 commands and then 1,795. tokio's watch channel picks
  a wait list at random. With `--cfg tokio_unstable` and `Builder::rng_seed`, four seeds of four replay exactly.

## Four of five servers

After a power loss, one of five machines often stays down, and the cluster then waited for `recover`. The rule exists so that one old disk loses nothing. Four disks include two of
every majority of five, so they keep that promise, and the servers now form a generation by themselves. Three do not: the model loses an entry with them.
In general the disks must exceed half of the servers, rounded up, so clusters of three are unchanged.

- They wait 5.4 s for the fifth, because a server that misses a generation has to copy the state.
- They never leave a server out during a format upgrade, since it may be the one whose state has served.
- With two old disks among the four, the witnesses still detect a lost acknowledged commit. A change that another client saw through an early release, but that no `fsync` covered, can be lost. With all five that takes three old disks.

In `scripts/measure-faults`, the first `fsync` returned 6.6 and 7.1 s after the servers were killed. Before, none did within 90 s.

The five-server model is coarser than the three-server one: a formation is one step, and the only fault is a restart of all servers with one old disk.

## Half-failed servers

A tester (a model) stopped four good servers with a fifth that answered probes, and had a hung disk or reached only two of them. The five-server model had let any four form a generation, so it could not see who decides what.
It now has a mode in which each server acts on the answers that it gets. Without either rule below it finds the tester's hang, in 7 and 8 steps.

| Failure | Rejected | Chosen |
|---|---|---|
| Hung disk | Exiting: all servers share some stalls | No probe is answered or sent while a write is a lease old |
| Too few links | A field that says whether the server can coordinate: after a restart no server knows the cluster's version yet, so it could not be sent | The blocked server leaves out those that are not waiting or have more recent logs, after 5.4 s and 5.4 s more for each |
| | Refusing probes while it has too few answers: servers that start one by one would hide from each other | |

Safety never depended on why a server is left out, only on the spare disk. The new mode has 7,345 states with a hung disk, and 35,000 to 53,000 for each of five partitions.

Its first run did not end. A joining server that cannot reach one voter concludes that there is no quorum, and takes a new id, again and again. The real one waits 5.4 s first, in which the leader admits it, so the model now assumes that.
A server that needs longer to copy a checkpoint of an idle cluster can still start over until the partition ends. The others serve meanwhile.
