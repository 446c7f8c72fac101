# Rolling upgrades

## Problem

Every release so far changed `PROTOCOL_VERSION`, so an upgrade stopped 600 nodes whose jobs run for days. postcard has no field tags: one new field changes every later byte of a message, a command or a snapshot.
The next features add fields to commits, inodes and the state, so a gate must be cheap, and a forgotten one must fail a test.

## Encoding

| Option | Verdict |
|---|---|
| A tagged encoding, such as protobuf | Costs bytes on every commit, and an old node that skips a field applies another command than the leader did. Not built |
| A frozen copy of each changed type, as for versions 1 to 3 | One new field of a commit copies five enclosing types. Not built |
| Negotiate a version for each connection | A message that a relay passes on would change its version midway, and a finalization would have to end every connection. Not built |
| **One type, with a serde attribute on each addition, encoded at a stated version** | Chosen. An addition is one line. Each message costs one more byte |

serde passes no context, so the version is a thread-local that is set around each synchronous encoding. Its default is 4, so a codec that forgets it fails on new content instead of writing it.
A value that the version cannot represent fails to encode. Dropping the field would be convenient for advisory ones, but in a command it would make replicas differ.

The version in each message also spreads a finalization: no node asks for it. The price is that a restore of the servers cannot lower it while one node remembers it, so the leader then logs it again.

## Finalization

| Option | Verdict |
|---|---|
| Replicate each node's version in its registration | New variants of three released commands, and each future kind of node needs one |
| A command with the expected registration counters | It starves while mounts keep joining, and commands of both encodings share a term |
| **End the term, check its last state, and log the version before the next term** | Chosen. No registration can slip between, and a leader's services see one version. Clients reconnect once |

Raft's membership is not part of that state. So a server refuses to store an entry of a version that it lacks, and a downgraded majority cannot commit one.

Reports are separate requests and not part of the session, because stores, workers and shard servers have none. They add 2 messages in 10 s to an idle client's 13.

## Version 5: published addresses

It has a new command, state field, request, response and four new fields. Only servers that have caught up are published, so a wrong edit of the leader's file reaches no other node.

| A node learns another address | Verdict |
|---|---|
| Switch at once | A site whose clients reach the servers by another network would lose every connection at each mount |
| Probe it first | Routes are keyed by the file's addresses, so a server that moves back would be probed at its other address |
| **Keep what works, and alternate on failure** | Chosen. A change of the published address, or a follower's word that the leader is elsewhere, switches at once |

Voters do not learn. One that fell back to a replaced machine that still runs would publish that address again.
A tunnel names its target by index, so since tunnels a mount with an old address no longer hung, but it tunnelled for good. Stores and `status` did hang.

## Directories that must not change

A store of version 3 kept its identity until a leader accepted it, but opening its blocks wrote the summaries of open zones. It now waits for one accepted handshake first.
Development builds of version 4 wrote other snapshots and digests under the same number. The server's identity has one more field, by which their directories are refused.

## Evidence

`upgrades.rs` in the cluster tests restarts eight nodes under `fsync` load three times: to version 5, back to 4 by SIGKILL, and to 5 again. It then finalizes. No call fails.
It was also run with a real version 4 binary, built with the version 5 commit reverted. That found what the limited build had hidden: it refused a version 5 snapshot only with `SerdeCustomError`,
because postcard drops the text of an error. Both now read the version before they decode the state.

| Mutation | Failing test |
|---|---|
| The new command is proposed at version 4 | The rolling upgrade in the testkit |
| The new report field is filled at version 4 | The same |
| No second check after the term ends | The race with a joining client. It passed at first, since that client is registered but never answered; the test now inspects the registrations |
| Nodes ignore published addresses | The moved server |

A cluster of the development build 5d7a3f18 is refused by its servers, whose directories stay unchanged. Its stores only close their open zones, and that build then read all files with a clean `fsck`.

**Not covered:** a hand-written codec that writes a new form too early passes in the limited build, which can read it. No test downgrades a majority between the check and the entry. The units were not run under systemd.
