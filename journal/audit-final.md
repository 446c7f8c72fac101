# Audit of snapshots, scans and replays across projects

A model that wrote none of the code used these features from the manual, and checked recorded histories against the promises. It found no loss of synced data, no stale read and no wrong snapshot.
It found one wrong answer, of `du` and `find` for a relative path, which is fixed.

The builds were development builds of 1d3b580f and b6ea4479, on one host with a load average of 50 to 140. **Later commits were not audited.** The clients and the checker were temporary, and are not in the repository.

## Promises

| Source | Promise | Checked by |
|---|---|---|
| Brief, P1 | A synced change survives any crash, also through the intent log | Histories |
| Brief, P2 | The latest change wins, and deleted items never come back | Histories; `faults run` |
| Brief, P3 to P5 | Merge tasks apply once, blocks are not reused early, and a full backlog drops nothing | Only `faults run` and `fsck` |
| P6 | A returned call is visible on every mount. A fenced mount replays in order, or refuses the affected users | Histories |
| Quotas | Usage is exact, and no call exceeds a limit. A change of projects drops only a fenced move of a directory across the new boundary | Histories; eight replays |
| Snapshots | One has every call that returned before `create` started, except those of the clients that it names, and all that a later call depends on. It never changes | Histories; a token ring |
| Snapshots | Restores keep links, holes, xattrs and ACLs. Permissions apply. Removal works on a full file system, and all space returns | Use |
| Scans | `du` and `find` show one instant, as the GNU programs would. `snapshot diff` lists each change | Use; histories; a token ring |
| Upgrades | A rolling upgrade and its finalization fail no call | Histories |
| Servers | A rollback needs a confirmation, and damages older data only if it misses a merge or a deletion | Six rollbacks; one restore |

## Use from the manual

| Trial | Result |
|---|---|
| `cp -a` and `rsync -aHAXS` from a snapshot, as an ordinary user | Equal contents, modes, owners, times, links, xattrs and ACLs. Holes stay holes |
| Other users, writes, bad names and schedules, 8 racing creations of one name, the 1,025th snapshot | Refused with a clear error |
| SQLite, `mmap`, `O_DIRECT`, a program and a directory of 20,000 names in a snapshot | Correct |
| Reading a snapshot after a drain with two of four stores dead, and with all servers paused | Correct |
| Deleting a snapshot during a read, and reusing its name | The old contents or `ESTALE` |
| Three full file systems with snapshots | Removals and merging work, and on two of them truncation, hole punching, `chmod` and `rename` were tried and work. 91 bytes are used at the end |
| 62 comparisons with GNU `find` and `du`, with odd names, links and holes, and below bind and subdirectory mounts | 60 are equal. The two others are documented: `-h` rounds differently, and a dangling symlink as `PATH` is followed |
| 95 runs of `snapshot diff` over 25 snapshots of random changes on two mounts, against a model | All 5,431 lines agree. Dropping one line is detected |
| Three mounts pass a counter in a ring, each writing what it has read | Each of 294 snapshots and 294 scans is a consistent cut, and has the last returned call |
| `quota set --path` or `quota remove --path` while a mount with unsynced changes is cut off and fenced, after a failover | Seven of eight replays keep everything. The eighth moves a directory into the new project: it stops there, `sync` fails and the uid is refused, as documented. `fsck` is clean after each |
| Rollback to old server disks with snapshots, after 30 small `fsync` calls on each side of the copy; restore of all disks | The earlier files and snapshot are intact, and later snapshots are gone, also on a running snapshot mount. In three rollbacks the stores had already freed a deleted snapshot: it returns, and its files fail with `EIO`. The two of those trials that finished deleted it, and all space returned |

## Histories

Each of 3 servers, 4 stores, a shard server and 4 mounts has its own network namespace, and `nft` drops packets. Six writers on three mounts create, append, overwrite, rename and remove their own files in four shared directories, with `fsync` after 0%, 5% or 60% of the changes.
Three readers open the names that were just used. Two processes of one uid create files against a limit of 40 inodes. Meanwhile snapshots are created, read, read again and deleted, a schedule runs, `find` scans, and one directory keeps becoming a project and ceasing to be one.

| Observation | Rule |
|---|---|
| A read | Matches a state between the writer's last returned and last started call. While the writer's mount has a fault, the lower bound is its last synced or seen state |
| A snapshot, a scan, the final tree before and after every node is killed | Equals one whole state of each writer within those bounds. A snapshot gets the lower bound of a fault only for a mount that was killed, or that it names during a fault |
| A second read of a snapshot | Equals the first |
| The quota | At most 40 files in every observation, and `quota list` equals the final count |

The faults were kills of a mount, the leader, a shard server, a store, all servers and stores, and every node; pauses and partitions of mounts and the leader; a mount cut off from the stores; and old and empty disks of servers and stores.
An upgrade run starts with `LOGMERGE_MAX_VERSION=4`, restarts its 12 nodes one by one, finalizes under load, and then injects faults. Those restarts count as faults below.

| Build | Run | Lease | Faults | Calls of writers | Reads | Snapshots | Reports |
|---|---|---|---|---|---|---|---|
| 1d3b580f | Faults | 4 s | 9 | 58,366 | 49,647 | 40 | 0 |
| 1d3b580f | Faults | 4 s | 19 | 92,238 | 78,786 | 78 | 16 errors |
| 1d3b580f | Faults | 10 s | 14 | 117,562 | 99,539 | 74 | 0 |
| 1d3b580f | Upgrade | 4 s | 16 | 43,781 | 35,108 | 17 | 0 |
| 1d3b580f | Upgrade | 4 s | 15 | 34,464 | 31,371 | 13 | 0 |
| b6ea4479 | Faults | 4 s | 18 | 91,224 | 62,391 | 65 | 0 |
| b6ea4479 | Upgrade | 10 s | 16 | 71,519 | 46,106 | 26 | 1 error |

They had 53,714 `fsync` calls, 92,976 renames, 25 fences, 258 scans and 8,232 `EDQUOT` errors. In four runs with 6,000 more names in two directories, the mounts counted 166,390 name readaheads.
`fsck --read-data` was clean after each run. Those four waited for all space to return, which took 2 s or 167 s. Two of the other three ended without that wait, with 6 KB and 328 KB still used.

All 17 reports are `EIO` after a fence, which the manual allows. Three are reads of an open file that another node removed during the fence.
Fourteen are one refusal: a reader's answer had changed, so the mount refused the writers' uid, which that run never resumed. **One user's outdated read can thus stop another user's jobs**, although nothing was dropped.

`logmerge faults run` with all kinds had no violation for seeds 771301 (50 faults), 771302 (60) and, on the later build with `--snapshots`, 771303 (60). The first and the last had five servers and a shard server.

### Does the checker detect violations?

Six violations were planted in each of two recorded histories, and all twelve were reported: a lost synced call, a snapshot without its last required call, a snapshot that changes, 41 files, an old name just after a rename, and corrupt data.

The checker was corrected after its first run, which had 117 reports. All but two came from taking a read as proof of the writer's latest call, even if an earlier state gave the same result. Those two were finding 2, which the checker now allows.

## Findings

| | Finding | Outcome |
|---|---|---|
| 1 | Outside a mount, `logmerge du .` and `find .` answered for the root of the file system. A pipe to `rm` would have removed local files of those names | Fixed, also for `quota`, and tested again |
| 2 | A scan lacks the uncommitted calls of a client that is already fenced, as every mount does, but gives no warning | Documented |
| 3 | Every later snapshot names a crashed client as missing until its eviction, also after a remount. So 267 of the 313 snapshots had a warning | Documented. A site that alerts on `missing_client_count` must evict after each crash |
| 4 | The manual said that a snapshot is merged while merging is paused. `create` waits | Manual corrected |
| 5 | Killed or interrupted scans keep their views for 10 s, so eight of them refuse the next scan | Documented |
| 6 | The advice for a full file system omitted snapshots, and the error for a path in a snapshot mount was misleading | Fixed |
| 7 | After a rollback, a freed snapshot is listed as `ready`. Only `fsck --read-data` names it, which took 82 s for 382 lost blocks with a lease of 3 s | Open |

## Not tried

- Power loss in the recorded histories: their kills keep the page cache. Only `faults run` drops unsynced writes.
- Several machines, large trees, scans that spill to disk, and an upgrade from a real earlier binary.
- Mappings, file locks, directory renames and two writers of one file in the histories; byte quotas under faults.
- A rollback under load. The trials did not confirm that an intent log was open at the copy.
- Corrupt blocks of a snapshot, `discard-lost-metadata`, the fstab entry, and older kernels.
