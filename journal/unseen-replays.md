# Replays that nobody has observed, and answers that the log lacked

## Problem

A [replay](replay.md) was clean only if every answer was unchanged. That was too strict and too weak at once.

- **Too strict.** `realpath`, git and `cd` read the time of each ancestor, so an unrelated create there [refused the uid](bugs/clients-ancestor-stat-refuses-uid.md). A kernel TTL makes every walked directory's time an answer.
- **Too weak.** The time of a directory that the log also writes was not compared. Nor was an answer between a store through a mapping and its writeback, since a log starts at its first change.
- The audit saw two `pipeline` fences [drop 99 and 77 operations](audit-fences.md#repeated-on-fcc2f30) after a changed inode, for an unknown reason.

## Unseen changes

If no other client has had a conflicting lock on a written key, the replay equals a commit just before the fence, whatever the answers are now.

| Option | Result |
|---|---|
| Ignore directory times | [Lost data](replay.md#directory-times-are-answers) |
| Only record the grants after a fence | Not built. A free range is granted with its whole directory or inode group, so nearly every grant would cover a written key |
| **Each partition keeps the fenced client's writable ranges, extends no grant over them, and removes what it must grant** | In use |
| Skip the comparisons of an unseen replay | Not built. A revocation during the replay would then make it unclean, although the other client only reads |
| Also repeat a change whose own reads differ | Unsound. A name that was created and removed within one transaction is not dirty, so its lock can have gone to another client before the fence |

The client asks twice: before it takes the written keys' locks, so that a seen replay takes none early, and afterward. From then on it follows its own releases.
A client that unmounts tells the shards, since readers of its files would otherwise get small grants for 180 s. A killed one costs that, for up to 1,024 grants in each partition.

## Answers after a store

| Option | Result |
|---|---|
| Write back before each answer | Not built: a `sync_file_range` for each `stat` |
| Keep the logs of committed transactions | Not built: they hold the written data |
| **Keep one fingerprint for each key or listing, and update it with the client's own commits** | In use. A listing's fingerprint became a sum for that. The periodic writeback ends the window |

A node with a writable mapping now compares up to two `commit_interval`s of further answers, whether or not a page is modified. The CPU cost on such a node is unmeasured.

## The dropped `pipeline` operations

Temporary logging showed the same cause in both cases that it caught. The mount had read a result file at record 582 of 1,011, or 397 of 590, and another node had since removed it.
A file with cached pages counted as read before **every** operation, also before it was opened. So the replay stopped at record 0, a removal, and dropped everything. The log now has the start of the caching.
The earlier guess, that another node had removed a file, was right, but its reproduction lacked a removal before the read.

## Measurements

`pipeline` with `--rate 400` on four mounts in network namespaces, a lease of 3 s, and one cut of 4.5 s in each run. Dev profile, on one shared 32-core host at a load of 70 to 100. The counts are small, and the timing differs between rows.

| Build | Fences | Clean | With dropped changes | Changes dropped |
|---|---|---|---|---|
| 5d7a3f18 | 20 | 10 | 4 | 192 |
| With written directories' times and the earlier answers | 16 | 12 | 2 | 117 |
| And unseen changes | 20 | 11 | 5 | 443 |
| And the start of the caching | 20 | 13 | 0 | 0 |

Unseen changes gain nothing measurable here. The workload hands each new directory to another node by other means, and that node's lookup is a grant on a written key. They remove the ancestor case.
The goal of 9 clean replays in 10 is missed at this rate.
