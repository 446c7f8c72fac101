# What a fenced client keeps

A model wrote this entry and the code. [The manual](../docs/internals/architecture.md#what-a-fenced-client-keeps) has today's rules.

## Problem

A shard forgets a fenced client, so its open files count as closed. Their only protection was a pause of all sweeps, in the leader's memory. Testers found five ways past that pause, and it also kept
every other node's removed files, with their space and quota, for 180 s. Whether the client might replay was decided once, from the first fence record that it received.

## Options for the open files

Only the chosen design was built. The others were compared on paper.

| Option | Why not |
|---|---|
| Keep the pause, and seed it from the replicated processes at a failover | It leaves the deletion at the last close, and each dead host would pause all sweeps after every failover |
| Spare the orphans whose ctime precedes the fence | Another holder's write changes the ctime. It also spares every unrelated older orphan |
| Let each shard keep the fenced client's opens | An open under a cached lock is never reported, and a shard's memory ends with a move or a failover |
| Ask the shards after the fence | It needs a second state, "unknown until all have answered". Before the fence the same answer costs one round trip |
| **Ask the shards before the fence, and replicate the inode numbers with the process** | Chosen |

The record has at most 256 ranges of inode numbers for each fence. More are joined across their smallest gaps, which only spares more orphans.
If a shard does not answer within a twentieth of a lease, or has no report of the client, the record covers every inode group that exists.

## Who asks

A sweep asks which orphans of a batch are protected **before** it locks any. The first design asked just before each deletion. That would have taken the fenced client's locks on its own temporary files,
after which its changes no longer count as [unseen](unseen-replays.md).

The client that removed an open file deletes it at the last close. Asking the leader each time would add two requests to every temporary file. So it asks only if another client can have had the file open:
the grant listed an opener, or it has given up the exclusive lock since the removal. Leaving those files to the sweep was rejected, since the sweep's own shared lock makes every temporary file older than 2.5 s one of them,
and a write at its quota would then fail for seconds after the close.

## When it ends

A registration proves nothing, since its answer can be lost. The client reports the end of its rejoin when its replay has finished and it has locked each open inode again, which revokes the locks that
others took during the fence. Otherwise the record ends 180 s after the last renewal. A new leader starts the time that remained at the fence again, because no clock is common to two leaders.

An eviction keeps the files: an evicted mount that is running rejoins at once, and its synced temporary files are no uncommitted change.

## Not changed

- A lack of space ends the protection of all files, as it ended the pause. `write_gets_the_space_of_a_dead_clients_orphan` requires that.
- A file that still had a name at the fence is deleted when another node removes it. That holds until the rejoined client has locked it again, a round trip after its replay.
  Locking all open files before the replay would make that wait for other dead clients' locks, and protect only against a removal that could as well have come a moment earlier.
- Before the upgrade is finalized the sweeps pause as before, since older clients ask for no protected inodes.
- The fault harness still allows 20 leases for all space to return. Its last step kills every node, so no shard knows what the dead mounts had open, and every orphan from before that is protected for 18 leases.
  Its check has one total, in which those cannot be told from a leak.
