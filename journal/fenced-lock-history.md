# What a new leader must know of a fenced client

## File locks

Only the leader that had fenced a client knew whether its file locks were broken. A failover before the rejoin ended them all, and the replay then [dropped 189 operations](audit-fences.md#repeated-on-fcc2f30) in one such fault.

| Option | Result |
|---|---|
| Replicate the client's locks at its fence, and each break | Not built. One client can have 2^18 locks. And a leader that is elected during the cut, before the fence, never learns them |
| **Replicate the grants since the fence** | In use. It needs no knowledge of the locks, so it covers a failover at any time |

The leader that knows the locks records only conflicting grants. Any other records each distinct one, so the first lock of each range costs a Raft commit until the client has rejoined, or for 8,192 grants if it is dead.
A client that is known to hold no lock, and one that unmounts, is not tracked.

**Wrong first idea.** The leader's copy was to drop a lock once it was broken, as before. But that copy can merge a grant whose answer was lost with an older lock. A later grant on only the older part would go unrecorded, so the copy no longer changes.

## Sweeps

A sweep that had started before a fence found the fenced client's nameless files closed. Three timing rules had narrowed that, and missed a sweep that is still busy with earlier orphans.
A sweep now has a permit, which each fence and each new leader ends. It asks the leader between finding a file closed and deleting it, which costs one round trip for each deleted orphan. Two of the three rules are gone.

A new leader still pauses the sweeps for only 30 s, instead of the rest of the 180 s.

## A failed writeback

[One failed removal](refusal-by-uid.md#a-failed-writeback-on-a-full-file-system) did not stop `rm a b` or an overwrite. The uid is now refused, as after a fence. That had been rejected because the user must free space, but any user can resume their own uid.

| Question | Choice | Reason |
|---|---|---|
| What ends it without a resume | `msync` or `fsync` of the same descriptor | Few programs check `close`, and a child's `exec` or another process's `fsync` would end it without the job's knowledge |
| The error | The writeback's, normally `ENOSPC` | `msync` must not blame a fence |
| Page faults | They succeed | A job must reach its `msync` without `SIGBUS`. Its writebacks are refused |
| A mapping that keeps storing | It does not undo a resume | [`rm` would never succeed](bugs/pages-full-file-system-refuses-rm.md) |

The cost is that one such job stops every change of its uid on that mount, also after another node has freed space.
