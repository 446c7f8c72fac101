# The seal of an intent log

## Problem

[The model](intent-log-model.md) gave ten rules for one client, three stores and one placement group. It left out group moves, snapshots, rollbacks and liveness. A fence used to be one Raft command
that could not fail. With an intent log it has to read stores and write a tree first, and everything that waits for a dead client waits for that.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Replicated steps of a seal | One command publishes and fences, and names the log that was sealed | A "sealing" state before it, as first modelled. Shards, feeds and rejoins would each need a third client state. A sealed store already stops the acknowledgements, and a client that survives an abandoned seal just commits |
| What a record holds | Items only, with small file data inline. A larger transaction takes a commit | References to unpublished blocks. The seal would have to confirm them under the current epoch, and repair does not copy them |
| Stores that a seal needs | One that has run since the opening and reads every block, or any two | Always two. The cluster survives two dead stores of five, but each dead client with a segment on both would have kept its locks. The first answer also makes a silent store cost nothing |
| How a store remembers seals | In memory: 65,536 ids, and a floor below which all are refused | On disk: an old disk forgets them anyway, so a restart must refuse older segments. From the ledger: it does not list freed segments |
| Freeing | The client closes a whole segment after the commit's outcome | In the commit record. The stores would drop the blocks before the witnesses have the commit |
| A consistent snapshot | Revoke all segments, and take it when none is open | Dependencies in each commit: a cost on every hand-off for a rare command. Waiting for the records that exist at the start does not end, since later commits read later records |
| Repair | Revoke the segments of older epochs, and fence a silent owner after 11 s | Copying their blocks, which needs a seal without a fence and a second kind of live block |
| A log whose stores are gone | The operator starts them on empty directories, as for any lost disk | A timeout or a command that skips the seal. Both would drop synced data while a disk may still have it |

## Two cases that the model lacked

**A record can depend on an entry that the witnesses do not have yet.** An early release takes effect when its commit applies. The next holder's `fsync` used to wait for the witnesses, which covered that entry too.
An append does not. So a record names the last entry that its client has heard of, and a leader that lacks it stops the servers, as for a witness's record. That loses nothing silently. It can
demand a rollback for an entry that did not matter, but only after most servers have returned on old disks.

**The first version discarded all logs in a rollback.** But a remaining commit may have read a record that is seconds older than the lost entries, such as the inode of the directory in which it
creates a name. So the records that name no lost entry are published. Their owners may report locks of the lost states, so no session opens until that is done.

## Checks

The model now has no state between running and sealed, and has the single store's answer. **6,838,405 states have no violation**, in 70 s of one core, and each of eleven rules has a counterexample.
A version with a separate step for a restart on an intact disk did not end in 280 s and 3 GB.

`crates/logmerge-testkit/tests/intent_seal` drives real servers and stores with a scripted client. It stops the leader, all stores, or all nodes at each 2 ms of a seal, with 1 ms between hosts.
In simulated time, a fence with a seal takes under 100 ms beside a silent store. 200 of them together take 88 ms, and their 200 appends cost each store one sync.
The random simulation kills a client that has just appended, and adds a second fault during its seal.

Each rule was removed from the product in turn, and each removal failed a test:

| Removed | Test that fails |
|---|---|
| An append needs all three stores | `append_needs_all_stores_…` |
| A sealed store refuses; a restarted one refuses | `fenced_client_gets_no_acknowledgement_…` |
| The seal is checked again after the write | `append_that_overlaps_the_seal_…` |
| A restarted store, or one with a corrupt block, does not suffice | `seal_survives_a_bad_disk_…` |
| Two stores otherwise | `seal_without_two_stores_…` |
| Only the gapless prefix | `seal_publishes_the_gapless_prefix_…` |
| The witnesses precede the opening's reply, the fence's message, and the free | `opening_and_freeing_wait_…` |
| The record's position is checked | `record_that_depends_on_a_lost_entry_…` |
| A move waits; `status` waits; a snapshot waits | `drained_stores_…`; `repair_of_a_disk_…`; `snapshot_waits_…` |
| A close needs the publication | `faulty_client_…` |

Reading the compactor found one more case: it removes an unreadable block from the index, after which the store would have called its answer complete. It now remembers the highest such segment.

The crash test found that a seal outlived its server in the in-process cluster, and kept that server's Raft node leading. A detached fence had always ended with its one command.

## Limits

- After a power cut of everything, two stores that stay down can block the whole file system. The third store of a dead client's segment has restarted, so it may have an old disk, and a new leader
  does not know that client's locks. It ends when either store starts. No store can show by itself that its disk is current, so the alternative would be to risk synced data.
- A client that renews its lease but cannot commit delays a repair and `fsck` until it is evicted. `status` names it during a repair.
- After a rollback, records that the lost states had already freed are found only if the stores have not reclaimed their space, like any other block.
- The time of a seal on real machines, and of thousands at once, is not measured. At most 64 run together.
