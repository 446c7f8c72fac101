# The seal of an intent log, model-checked before it is built

## Problem

An `fsync`, and a hand-off to a reader, take up to three serial durable steps: stores, Raft and witnesses. An intent log would take one: the client appends a small commit's items to
a segment on three stores, and the log tree and its record follow later. The price is a second source of truth. After a fence, somebody has to find out what the dead client
was told, from stores of which one may be dead and one may have an old disk. That can break P1 and P6, so the protocol was checked before any of it was written.

## The model

`crates/logmerge-model/tests/protocols/intent_log.rs`: one client, two records, two segments, three stores. Appends arrive at any time, repeatedly or never. The client may go on after its
fence. The sealer crashes any number of times. Any number of disks are emptied, one for each repair. All servers fall back, any number of times, to the last state that the witnesses have.

With all rules, **5,871,581 states have no violation**: the seal publishes every acknowledged record, and each record is published once and in order, the replay after the fence included.
A seal needs any two stores, so one dead store blocks nothing.

| Rule | Shortest failure without it | In the first design |
|---|---|---|
| Acknowledge at all three stores | Two confirm, one of them loses its disk, and the seal asks it and the third | Yes |
| Acknowledge only a gapless prefix | Record 2 is acknowledged, and the seal stops at the missing record 1 | Yes |
| Publish only a gapless prefix | Record 2 is published without record 1 | Yes |
| A sealed store refuses appends | The fenced client gets three confirmations after the seal | Yes |
| The witnesses have the publication before the blocks are freed | The servers forget the commit, and the seal finds nothing | Yes |
| A repair waits for the publication | Two disks fail in turn with a completed repair between them | Yes |
| The replay starts at the seal's outcome | A record is applied twice | Yes |
| **A restarted store refuses the segments from before its start** | Two stores are sealed. Each loses its disk in turn, and its seal with it. A paused client then gets three confirmations | No |
| **A freed segment stays refused** | Two stores free the published segment and forget its seal. A paused client gets three confirmations | No |
| **The witnesses have a segment's opening before its first append** | The servers restart on old disks and forget the segment, so nobody seals it | No |

The last three are the result. Today's stores accept a write to any segment and drop it later if it is dead, which is harmless only because a commit also needs the leader. Once three
confirmations are an acknowledgement, a store must accept appends only to segments that it knows to be open: an append names the epoch in which its segment was opened, and the store
refuses an older epoch, and any segment that the ledger has closed. Opening a segment costs a witnessed command, so a client should open the next one ahead of time.

## Failures on the way

- The first run with all rules "found" a loss: the client committed, was fenced, and went on with the segment that it had abandoned. That was an error of the model. Worse, that same trace
  made six of the ten runs without a rule pass for the wrong reason. A test that a rule is needed means something only while the model with all rules holds, so read each trace.
- With any subset of records and seals lost, and the stores told apart, one run passed 7.6 million states and the full one did not end in 150 s. Sorting the stores, and letting a bad disk lose
  everything, made the full run take about a minute of one core. Losing less is no worse: it equals appends that never arrived, or a seal that still holds.

The model has since been changed to follow [the seal as it is built](intent-log-seal.md).

## Not modelled

Segments in different placement groups, group moves, cuts for snapshots, a shard's successor, a reader that has evicted transferred items, and credit. Liveness is argued, not checked.
