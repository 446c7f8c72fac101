# Unlocks beside mapped pages

A model wrote this entry and the code.

## Problem

Since [the replay's rules](replay-rules.md), each unlock and lock test wrote back every mapping of its node and committed. That [made SQLite and any lock beside a busy mapping slow](bugs/locks-unlock-waits-for-other-users-mapping.md).
The kernel reports no store, so a clean file cannot be skipped. The writeback matters only if another node uses the lock, and this one then fails.

## Options

| Option | Result |
|---|---|
| Count each unlock as an answer that has changed | Not built. It needs no message, but a node that only reads the file during a fence would discard the stores. A crash would also lose stores that the next holder has relied on |
| The leader keeps each released range until its node has committed | Not built. With SQLite's WAL index open on two nodes, a crash would revert the index under the survivor. Tests and conflicts each need a rule of their own |
| **One lock on the whole file, granted only while no other node holds or waits for a lock of it** | In use. While it is held, every conflict is local, and no test or unlock signals to another node |

This **writeback lock** is an ordinary advisory lock with a reserved owner. So reports, failovers, the lock history and the reclaim after a fence needed no change.

- A node requests it just before a lock or a test, if it has a mapped file, and never waits for the answer. A call without it writes back as before.
- Another node's request waits until the holder has written back, committed and released it.
- A periodic round of writebacks releases it unless a call has used it since that round started.
- If it is lost in a fence, uncommitted stores are kept only while no other node has had their files.

## Wrong first versions

| Version | Found by | Change |
|---|---|---|
| Any confirmation released it | A library test: a local conflict is confirmed too, and caused a writeback | A message of its own revokes it |
| An unlock committed the logged changes without the stores | The `replays` suite, in 4 of 24 seeds. One removed an input and lost its mapped output | An unlock that commits changes first writes back the mappings of their uids |
| The unlock requested it, and waited | That suite, in 5 of 24 seeds: an unlock whose replies were cut off now lost its lock | It is requested with the lock |
| A periodic writeback counted as such a change | Reading: with a large mapping one is nearly always uncommitted | The uids come from the log, without its writebacks. The results below precede this |
| An unlock deferred the stores that completed a synced change | A tester: [SQLite lost synced rows](bugs/pages-fence-reverts-wal-index.md) | It writes back its uid's mappings if a change has been committed under its lock. That entry has the new rates |
| A release extended its deadline only while it wrote | A tester: [a healthy node was fenced](bugs/locks-lock-request-fences-mapper-at-backlog-limit.md) | It extends it while the node can commit |

## Results

Calls a second on one mount of a local cluster, in three alternating runs of 1.5 s on 10 cores of a busy 32-core host. The first column is a full release build, and the others are without LTO.

| Workload | 978bb0fa | 1547cb90 | With writeback locks |
|---|---|---|---|
| Lock and unlock, no mapping | 2,697, 3,871, 3,120 | 2,196, 2,225, 2,396 | 2,254, 2,534, 2,546 |
| The same beside a busy mapping of 4 MiB | 2,590, 2,632, 2,940 | 35, 35, 34 | 1,727, 2,096, 1,991 |
| SQLite in WAL mode, `SELECT` | 2,208, 2,909, 2,727 | 442, 444, 425 | 1,989, 2,080, 2,083 |
| The same, `INSERT` | 269, 301, 272 | 67, 72, 69 | 209, 204, 216 |
| Two nodes take one lock in turn, beside that mapping | 910, 1,126, 1,086 | 33, 35, 34 | 30, 29, 31 |

## Costs

- The last row has not recovered. Limiting that writeback to the lock's uid would [let another uid's store into the next critical section](bugs/fences-mapped-store-of-other-uid-enters-critical-section.md).
- An unlock still writes back after a lock that was held for over a `commit_interval`, at the first test of a file, after a commit under its lock, and if a uid with a mapping has uncommitted changes.
- An unlock still waits for the commit of a periodic writeback's pages. The tmpfs of `locks/unlock-waits-for-other-users-mapping` hides that cost.
- A node that fails within two `commit_interval`s of a lock call delays the other nodes' lock calls on that file until its fence, even those that conflict with nothing.
- A crash loses the stores of that time although an unlock has followed them, which 1547cb90 kept. They are unsynced and no other node has seen them, so ext4 and 978bb0fa lose them too, and no released manual says otherwise.
- A fence discards them by the rules for any uncommitted change, and refuses their uid. Another node must have changed the mapped file, or have had a file that this node was modifying and also taken the lock or changed an input.
- A leader that does not know a fenced client's locks records the writeback lock like any grant. That ends the client's locks on the same file, even shared ones. Refusing it instead would last indefinitely after a dead client.
- A dead client's lock that nobody breaks keeps its file from getting a writeback lock until the next failover.
