# No rollback without a confirmation

## Problem

`recover` asked nothing, and a start with two empty directories needed no command at all. The intact servers then discarded their
newer logs. A declaration of lost servers lasted 115 s whatever became of the command, so Ctrl-C did not stop it. The last commit with
that design is 5523b82.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| When loss is possible | Counting disks alone: an old copy counts as a disk | No majority of disks, or a store remembers a committed position that the best log lacks |
| What a store remembers | The ledger version: a log that was rolled back soon passes it again | A Raft position. The log keeps its gaps, the positions that each formation skipped, so the answer stays exact |
| Where the gaps are kept | The identity file, passed on at activation: an abandoned formation leaves a gap that no log has | Derived from the log, and kept in the snapshot |
| Stores that are down at a formation | Waiting for them: `status` would not work without stores | Each shows its position before it registers, and the leader then stops every server. Stopping only the leader would let the others elect and readmit it forever |
| A partitioned minority | The confirmation alone: a typed code would still destroy a serving cluster | More than half of the stores must answer, and none may have reached a leader within half a lease |
| Ctrl-C | A short expiry that the command renews | The request is the declaration, and ends with its connection |
| A returning server with a longer log | Refusing every longer log: a dead leader's uncommitted tail would make the routine case two steps | It exits only if its last entry is in the gap of a confirmed rollback |
| Generation of a rollback | The next one: the servers left out may be several ahead, and would override it unasked | From the clock |
| Voters after a routine recovery | The remaining servers: three of five would commit on two disks, and counting disks would no longer prove anything | All five, the lost ones under unused ids |

A store pays one request and at most one sector write with `fdatasync` every 500 ms, off the write path.

## Checks

`restart_model.rs` now has `recover` with any set of servers, and any number of empty disks: 1,462,843 states with two faults.
Ignoring the disk count, ignoring the stores
and admitting a rolled-back disk each give a counterexample.

The model found a mistake in the first rule, in 16 steps. After a rollback to one server, that server commits alone until it has
admitted the others, so their two disks prove nothing. The remaining disks must now also meet every quorum of the last membership.

It found one case that remains. Two administrators recover disjoint sets of servers in the same instant, one with a confirmed
rollback, before any store has reached either new leader. The rollback wins when they meet, and the other servers exit with their logs.
