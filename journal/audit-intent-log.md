# Audit of the intent log

A model that wrote none of the intent log ran it through real mounts, with development builds on one busy host. It found no loss and no wrong answer, and one new way to stop all service.

## The outage

All nodes were killed, and two of five stores stayed down. In five of five trials a new mount did not start. The previous build started it in three of three.

A dead client had a segment on both stores. The third store had restarted, so its answer did not suffice for the seal. A new leader cannot know the locks of a client that is not fenced, and so
every other client waited too. With many clients that sync, any two stores of one group are likely to share a segment. `stores drain` did not finish within 8 s, since it waits for the seal. When one of the two started
on an empty directory, the mount started within 0.5 s, and nothing was lost.

**Not fixed.** The remaining disk may be an old copy, and only a second answer can exclude that. Accepting one would trade the outage for a silent loss of synced data, which
[the seal](intent-log-seal.md) rejects. The manual and `status` had said only that the dead client keeps its locks. They now state the whole effect.

## Method

Six writers on three mounts each change one directory: create, append, overwrite, truncate, rename over and unlink, with 1 B to 200 KB. Each keeps the expected state after every system call.
Three readers on other mounts use direct and cached reads, `stat` and listings, and append synced markers to one shared file.

| Check | Rule |
|---|---|
| A read | Equals a state between the last call that had returned and the last that had started. During the writer's fault, the lower bound is the last synced or seen state |
| A directory after a kill or an eviction | Equals one whole state, no older than the last synced or seen one, and still does at the end |
| A directory after a replay | The same, and no call fails, on the mounts that only write |
| A marker | Is present once if it was synced, and names no state beyond the surviving one |
| The end | `fsck --read-data` is clean, and after `rm -r` 91 bytes are used |

A cached read or a listing that matched no state was skipped if its name changed meanwhile, since neither is atomic. That applied to 40 of 360,453 reads.
Two runs added SQLite, a counter under `flock`, directory moves, and `O_TMPFILE` with mappings, links, xattrs and times, each on two mounts.

## Runs

19 runs had 251 faults, 1,031,542 changes and 374,312 `fsync` calls. The clients counted 414,812 records and 275,164 unpublished releases, and the leaders published 3,900 records in seals.
Six runs had the default lease, and the others 3 s. In seven, a kill also lost the unsynced writes of servers and stores.

| Faults | With |
|---|---|
| A mount is killed | Its watchdog; the leader; the shard servers; one, two or all stores; a store that is paused, full, emptied, replaced or on an old disk; an old disk and a dead store |
| A mount is paused past its lease | The leader, the shard servers or all stores restart, or a store is emptied |
| A mount is cut off | From all nodes, the servers, or the stores |
| Others | Evictions; restarts of all nodes, also with an empty or a late store; a full file system; `upgrade finalize` and `fsck` under load |

`faults run` with seeds 1 to 4 and 30 faults each had 370,820 operations and no violation. Three of those had a lease of 3 s.
A removal that was only in a record gave no false `ENOSPC` to a writer that needed its space, in eight trials.

The longest call of any surviving mount, in seconds, with default settings and one run of each build. The previous one was a release build.

| Fault | Previous | With the intent log |
|---|---|---|
| A store is killed, twice | 0.11, 0.16 | 0.14, 0.11 |
| A store is paused, twice | 0.12, 0.32 | 0.10, 0.19 |
| Two stores are killed | 1.02 | 1.25 |
| A mount is killed | 0.11 | 0.11 |
| A mount and two random stores of five are killed, twice | 1.02, 0.96 | 1.03, 1.04 |

## The checks can fail

A build whose seal dropped its last record failed after six of six kills without readers. With readers it failed after one of five, since readers of larger files force commits and leave few records to seal.
So two later runs had files of a few hundred bytes, and one had no readers. With such files and no `fsync`, that build lost seen changes after two of six kills.

## False alarms

| Seen | Cause |
|---|---|
| 182 KB stayed used for 100 s after `rm -r` | Two orphans, during the sweep's pause of 180 s after a fence. That run was ended; in another run with kills all space returned after 143 s |
| `EIO` after `logmerge resume` | The next `fsync` of a thread whose unsynced change was discarded, as documented |
| SQLite reported a malformed database once, just after a fence | It reports `EIO` from a read in that way, and its descriptor had lost a lock. The final integrity check passed |
| All calls stopped in one run, which is not counted above | Probably `SIGBUS` in the workload, from a refused uid's mapping; its exit status was not recorded. With that store replaced by a `readv`, 46 further faults had no hang |

## Not tested

Rollbacks, quotas, separate machines, hundreds of simultaneous seals, and mixed binaries during an upgrade.
