# Replays across a change of projects

A model wrote this entry and the code. [The manual](../docs/internals/usage.md#projects) has today's rules.

## Problem

A replay compared whole inode items, and the creation or removal of a project changes every inode of its tree. So a fenced client lost its first change in that tree and all later ones,
although no program could see a difference. The commands [waited](audit-site.md#limits-of-the-walks-suspension) for such a client, but not beyond 180 s, a failover or a finalization.

## Options

Only the chosen design was built.

| Option | Why not |
|---|---|
| Ignore project ids in the comparison, and write the logged values | It restores old ids below directories that the walk has finished, and clears the flag of a top |
| Log a step for each inherited id | Every create would pay for it in the log, also without projects |
| Wait for fenced clients without a limit | One crashed node would block the commands until its eviction |
| **Ignore them, and derive them from the steps that are logged anyway** | Chosen. The log of a program's operation is unchanged |

The **project state** of an inode is its id, the two flags of a top, and a directory's mark. A fingerprint omits it. The replay keeps the stored state of an existing inode, and gives a new one the id of the directory that
the record has read. After an entry for an existing inode it calls the rules of `rename` and `link` again, which also renew the marks of a running walk.

The walk itself must not be replayed in that way: its writes are the project state. Its operations log the state of each inode that they read, and are compared and written exactly, as before.
A client that renames directories in a tree during its own walk and is then fenced can lose that replay, since the marks are renewed with another time. The commands' client renames nothing.

## What remains

A directory that was moved across the new boundary is a true conflict, since a slow client would have got `EXDEV`. Repeating the move would need a walk of its subtree, and a tree outside all projects has no top from which a walk could resume.
So the replay stops there, and the commands keep their wait. A file with several links is accepted instead, since the walk has a rule for links on both sides.

## Do the tests detect errors?

Each rule was disabled once. The first row is the earlier behavior.

| Disabled | Failing tests, of the 5 with a replay in `logmerge-testkit/tests/usage.rs` |
|---|---|
| Fingerprints omit the project state | 2 |
| A new inode inherits its directory's id | 2 |
| An existing inode keeps its state | 2 |
| The rules for a new name | 2 |
| Those rules, only for directories | 1, which replays at many points of an interrupted walk |
| The comparison of a walk's reads | 1 |
| A walk writes its logged states | 2 |

The random seeds create no project, so they show only that other replays are unchanged.

## The longest call under quotas

With quotas, the longest call of `churn` had been [reported](one-host-with-intent-log.md#quotas) as 220 to 296 ms instead of 30. The first guess was a wait for credit, which takes a Raft entry.
In virtual time that guess fails. This is the `churn` of `logmerge-fs/tests/costs`, with 20 library clients at 200 files a second each, 1 ms of network latency and 2 ms for a disk, one run each:

| Set in the first 5 s | Longest call of that phase, ms | Of the next phase, ms |
|---|---|---|
| Nothing | 30 | 33 |
| Limits on the user and the group | 30 | 32 |
| 28 projects without limits | 148 | 40 |
| 28 projects with limits, and both other limits | 122 | 40 |

So the walk causes the long calls, by taking the exclusive locks of a busy tree's inodes, and credit causes none. One run on 8 real mounts agrees (dev profile, 800 files a second, a load average of about 60).
Its longest call took 562 ms, in the second in which the projects were created, and that of the timed phase 53 ms.

The report's time series and its progress lines include the warm-up, in which the script sets the quotas. The earlier figures probably came from there; their reports were not kept. The script now prints both phases.
The rise of the first lookup's p99 by half did not appear in virtual time, where it is 19 ms in every row, and stays unexplained.
