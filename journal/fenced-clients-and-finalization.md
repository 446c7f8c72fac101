# Fenced clients and the finalization

## Problem

`upgrade finalize` checked only registered clients. A fenced mount of the previous release could return afterward. It was refused, retried forever, and lost the changes that it would have replayed.
Seeds 1002, 1030 and 1046 of the `upgrades` suite ended with a stuck operation.

## Options

| Option | Outcome |
|---|---|
| Admit the old client for its replay | Rejected: it would have to read items of a version that it does not know |
| Block on every fence record | Rejected: a clean close and a rejoin leave the same record, and it has neither a name nor a version |
| Keep the fenced clients in the leader's memory | Rejected: a rolling upgrade restarts every server |
| **A replicated record for each client process, with its name and version** | Chosen. A rejoin names its previous id and replaces that record. A close, a reported exit or an eviction removes it |
| Identify the process by a nonce | Rejected: it needs a second index. Its only gain is that a registration whose answer was lost leaves no record. It was [added later](bugs/history-unanswered-registration-stays-as-silent-client.md) |

The record has to exist before the finalization, so version 4, which no release has yet, was changed and pinned again.
A crashed host leaves a record until the next upgrade. `finalize --evict-fenced` removes all of them, but only if no other node blocks, so that a premature command loses nothing.

An evicted client can still return. The handshake now has an answer for an unsupported version, which fails the client's calls with that cause.
A mount exits without unmounting, so that no job writes to the covered directory. The simulator's clients exit likewise; `upgrades.rs` of the test kit checks that only an eviction lets the finalization pass.

## Seed 1387

A commit failed with `EIO`, and the checker found no cause. The checker was wrong. The client had been evicted with an uncommitted change of the simulator's size workload, which no history records,
and a commit that waits through a replay fails if that drops any operation. A history now declares such workloads. They explain only an `EIO` of a commit that started before the replay had ended.
