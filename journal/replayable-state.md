# A replay that no upgrade can change

## Problem

A tester (a model) wrote and synced 960 files with 0.2.0 on stores of 40 MiB, and started 0.3.0. It had 880 files, a healthy `status` and a clean `fsck`.

A restarted server replays its log, and `apply` decided each commit's outcome again. It called the admission policy for the cut limit. 0.3.0 had capped the merge reserve at half of the capacity, so that stores of the minimum size could be
mounted. That lowered the limit from 4 MiB to 3.5 MiB on these stores, and the replay refused two commits that had been acknowledged. The archives of the released formats had stores of 128 MiB, where both formulas agree.

`apply` also read seven constants and ran the initial placement. A change of any could have done the same.

## Options for new logs

| Option | Verdict |
|---|---|
| Log each outcome instead of the command | The leader would have to apply a commit before it proposes it, on a speculative copy of the state. Not built |
| Put the limits into each command | Every commit grows, and each proposer must read the capacity. Not built |
| Replicate the formula's parameters | Freezes its shape, and 0.3.0 had changed the shape. Not built |
| **Replicate the limits, and the cut limit in bytes** | Chosen. `SetLimits` is logged before a leader serves, and after a change of the capacity, if the values differ |

The first placement arrives in its command too. The capacity stays a derived field, since no outcome depends on it any more. `BLOCK_OVERHEAD_BYTES` was a suspect, but only reads use it.
The state machine is now the crate `logmerge-state`, which cannot import the server.

## Old logs

Entries name no build. The first idea, to replay each entry by the rule of the build that wrote it, is wrong: 0.3.0 may have served on its own replay of 0.2.0's entries, freed the blocks of the refused commits, and issued their tree ids again.
So the whole log is replayed by the rule of the last build that served on it. Only 0.3.0 logs a verification or a rollback with an id floor, and commands after one show that it has served. The versions of frames, snapshots and
identities only show that it has started. This cannot bring back what 0.3.0 has lost.

Servers take snapshots at different times. One whose snapshot followed the 960 files kept them under 0.3.0, while another lost 80. So one state must replace the others:

| Option | Verdict |
|---|---|
| Empty the other servers' disks | One copy remains until it is replicated |
| An entry that holds the state | An entry is limited to one message |
| The leader sends a snapshot after its first commit | openraft ignores a snapshot that is not ahead of the receiver's committed entries, and the receiver has replayed by then |
| **The coordinator's snapshot includes the new generation's first entry** | Chosen. Every other server lacks that entry, so Raft itself sends the snapshot. `logmerge-raft/src/upgrade.rs` has the argument |

The first version had a defect, found by reading it again: after a crash between that snapshot and the purge, the coordinator sent the old entries instead, and the others replayed them on their own. A start now completes the purge.
A test cuts the power after each disk operation of the upgrade; without that fix it fails after the coordinator's 79th. `restart_model.rs` does not model the upgrade.

Of equally recent logs, the restart rule chose the highest server index. It now prefers the server that proposed the last commands. **Limit:** if that server's log is shorter than another, or its disk is lost, a diverged server can coordinate.
That needs a capacity below 32 MiB and an upgrade from 0.2.0 to 0.3.0 whose followers never received a snapshot since.

A server used to rewrite its identity and snapshot when it started, so one upgraded server locked the old build out. It now writes nothing until it enters a generation, and a store keeps its identity until a leader has accepted it.

## Digests

A hash of the whole state would take time in proportion to the ledger, and would freeze the layout of the log index. The digest is instead a running hash of every output, combined with 20 counters and the cluster map. A leader logs it each tenth of a lease in
which a command has applied. The last second of a killed cluster's log is therefore not verified, and neither is a difference that changes no output and no counter.

A replica that disagrees exits. Serving on would spread the wrong state to the stores, which free blocks by it.

At first the leader logged only its own digest. If its state was wrong, as after a memory error, every server then refused that log for good, and the remedy was a restore.

| Option | Verdict |
|---|---|
| Compare the replicas with each other, and log nothing | A build that replays the log differently on all servers would pass |
| Log a digest only once a majority has it | One corrupted value between the vote and the log still stops all |
| **Log each voter's digest; only a majority's value stops a replica** | Chosen. It costs one small request to each follower a second, and 9 bytes for each vote |

With one server down and the other two in disagreement, nothing shows which is right. The leader then ends its term, and none serves until a majority agrees; no server exits, so the third one's return decides it.
**Limits:** a single server is its own majority. A wrong leader still answers for up to a second, and commands that it derived from its wrong state stay in the log. The tests in `digests.rs` corrupt one server's state in memory.

## Tests

`stored_cluster.rs` opens an archive of each release, and replays six logs that the released builds wrote on stores of 40 MiB, filled until `ENOSPC` and killed with trees unmerged. It compares every event that the old build logged for a command, and every file.

| Log | Files under the last serving build, and now |
|---|---|
| Versions 1 and 2 | 1,055 each |
| Version 3 | 1,080 |
| Version 2, then 3 started without stores | 1,055 |
| Version 2, then 3 served, deleted 5 files and wrote 120 | 1,090: it had lost 80 |
| Likewise, with a leader whose snapshot had the 80 | 1,170 |
