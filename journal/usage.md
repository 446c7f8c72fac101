# Exact usage, and projects

A model wrote this entry and the code. [The manual](../docs/internals/usage.md) has today's rules.

## The problem

Quotas need the usage of each user, group and directory tree. A walk through a mount takes days at a billion files, and even `fsck` takes minutes. So usage has to be
maintained as inodes change, on hundreds of clients, without a round trip for each file.

## Where the totals are

| Option | Outcome |
|---|---|
| Additive items in the trees, which the merge sums | Rejected without a prototype. An item is in two trees between splice and retirement, and a round can be merged twice. Both are harmless only because the highest sequence wins |
| Recursive totals in each directory | Rejected. Every create would write all its ancestors, and none of them writes even its parent's inode today |
| Deltas in the commit record, summed in the replicated state | Chosen. A record applies once (I5), so nothing new has to be proved |

The plan was to compute deltas in `Inode::store` and `Inode::delete`, as the only writers of an inode. They are not: a replay writes logged items, and turns a deletion
into an orphan, below that layer. So the deltas are computed in `Operation::put` and `delete`, from the old and the new item. That costs one more cache lookup for each write of an
inode, and a replay needs no code.

| Cost | Figure | Method |
|---|---|---|
| Commit record | 26 bytes, whatever the number of files | Encoded deltas of 70 files and 400 KB for one user, group and project |
| Arithmetic for one change of an inode | 0.12 µs | 10 million changes, thread CPU time, optimized development build, on a loaded host. Excludes the lookup |
| Inode size | Unchanged | The project id is in 19 unused bits of the flags, which a leaf already predicts from the previous inode |

The effect on the rate of `churn` was not measured.

A new inode field would have needed a second value format and a second node format behind the version gate. The flags limit ids to 524,287, so ids are reused once no inode has them, which the table shows.

## A byte

`allocated_bytes` was already exact, and `fsck` already checked it against the chunks. The file size would charge holes. Stored blocks would depend on compression, on merging, and on extents that share a block, and would change without an operation.

## The recount

A cluster of version 4 has no deltas. Stopping commits for a count is not acceptable, and a snapshot cannot be taken at exactly the index of a command.
But a table that adds every delta is off by a constant. So the leader counts any later snapshot, subtracts that snapshot's table, and adds the difference.

A record that was built before the finalization is resent unchanged, and can arrive minutes later. Waiting until no such record can exist would need a report from every client. Instead that record
empties the table, and the count starts again. `discard-lost-metadata` uses the same path.

The first version counted 606,005 items in 0.29 s of CPU time on one thread, simulated stores included. That extrapolates to 16 minutes for 2 billion items, during which the stores keep all
freed blocks. It now uses four threads; the gain was not measured. A change of leader discards the progress, and so can a shortage of space.

## A busy directory becomes a project

Creates are easy: a directory gets the id before it is listed. Renames of directories are the difficulty, since one can move from ahead of the walk to behind it.

| Option | Outcome |
|---|---|
| `EXDEV` whenever the ids differ | Nothing is missed, but a `rename` within one directory can fail for as long as the walk runs, and after its crash |
| Repeat the walk until it finds nothing | A pass that finds nothing proves nothing, since a directory can evade each pass |
| Find the rest by a scan of a held snapshot | Reads the whole file system for a directory of ten files |
| A mark on each unfinished directory, which such a rename renews up to the top | Chosen. Only renames of unfinished directories pay, and the marks make the walk resumable |

The mark was first a flag for "list again", which the walk cleared before a listing. With two walks, one clears the flag that the other must see. So it is a time, and a walk compares it.

The tests run four clients that create, link and move in the tree, while the first walker crashes. Each rule was disabled once, to see that they can fail:

| Disabled | Randomized tests that failed, of 2 |
|---|---|
| Renewing marks | 2 |
| Listing again after a renewal | 2 |
| The check for a mark on the moved directory | 1 |
| Giving the id to a file with several links | 0, so a directed test now asserts it |

A walk of 202,000 inodes took 3.6 s of CPU time, with the whole simulated cluster on that thread.

On a real local cluster (one run, optimized development build, a loaded 32-core host), two mounts created, linked and moved in a tree of 101,000 inodes, at about 20 operations a second each.
`quota set` took 5.6 s and `quota remove` 4.6 s. No call failed, and the project's bytes and inodes equaled those from `find`. A `quota set` that was killed delayed the mounts for 11 s, as any dead client with locks does.

## Nested projects

Users would expect a limit on a parent to include its children. With one id in the inode, that needs a tree of projects in the state, sums along it, and credit for every ancestor of each change.
Counting the inner project only for itself would surprise them. So nesting is refused.

## What remains

- A file with links on both sides of a new project's boundary has one id. A file has no parent pointer, so the walk cannot find its other links.
- `fsck` checks the sums, but not that an inode has its directory's id.
- The simulator's random seeds check users and groups, and create no project.
