# A separate read-only mount for snapshots

## Problem

Users must restore from a [snapshot](../docs/operating/snapshots.md) with `cp`, under its permissions, without an administrator.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where snapshots appear | A second FUSE file system without a session | `.snapshots` in the main mount. Every path of its adapter assumes locks, a lease and one inode for each number |
| The reader | `Snapshot` in `logmerge-fs`, on the client's block cache, readahead and retries | A client whose view is the snapshot's root. It would register, take locks, and delay fences and upgrades |
| Inode numbers | A table from (snapshot, inode group) to a number that is never reused | The snapshot's id in the high 16 bits. With one snapshot a minute it wraps in 45 days, and an old descriptor would then read another snapshot. A table of inodes needs FORGET |
| New and deleted snapshots | An unknown name asks the leader. A known one has a TTL of 0.5 s from the start of its request, which `delete` outwaits | Polling alone: `create` followed by `ls` would fail, and a name that is deleted and created again would show the old contents |
| Cache keys | The block's id and checksum, now also in clients | The id alone. A restore of all disks repeats ids, and a reader without a session does not learn of it |

## Measurements

`cp -a` to tmpfs through a newly started mount, of 20,000 files of 256 B to 32 KiB in 100 directories, and of one file of 384 MiB. One host with 32 cores ran three servers and three stores
on loopback, with the default settings and the dev profile. Other builds held its load at 165 to 76, falling from the first round to the third, so compare within a round. The variants alternated.
`diff -r` checked the first round.

| Mount | Small files, s | Its CPU time, s | Eight `cp` at once, s | Large file, s | Its CPU time, s |
|---|---|---|---|---|---|
| The normal mount | 13.1, 10.0, 9.0 | 5.7, 6.0, 5.4 | 16.3, 6.9, 6.2 | 1.62, 1.02, 0.61 | 0.73, 0.75, 0.43 |
| Snapshots: READDIRPLUS, no OPEN, unlimited TTLs, readahead across files | 7.6, 5.7, 3.3 | 2.5, 3.1, 1.9 | 5.0, 1.7, 1.1 | 1.96, 1.08, 0.72 | 0.75, 0.72, 0.47 |
| Plus the normal mount's [thread policy](fuse-threads.md) | 4.3, 4.3, 2.3 | 1.7, 1.8, 1.0 | 6.0, 2.9, 1.5 | 1.75, 1.36, 0.71 | 0.75, 0.77, 0.45 |
| Plus a kernel readahead of 1 MiB (in use) | 4.6, 4.0, 2.2 | 1.7, 1.8, 1.0 | 4.4, 2.9, 1.5 | 1.56, 1.02, 0.64 | 0.64, 0.63, 0.41 |

- `cp -a` sends four requests for each small file: one READ, two LISTXATTR and one GETXATTR of the ACL. The kernel cannot cache the last three, so wake-ups are what remains.
- The thread policy is a trade. One `cp` takes 24 to 44% less time, and eight take 20 to 75% more. A restore is usually one `cp`. A single FUSE thread had shown that gain: 3.4 to 3.9 s against 5.4 to 6.9 s with eight.
- The first row's parts were not timed separately. In simulated time, `small_files_are_read_ahead` reads 256 files of 20 KB in under 32 round trips.
- Not measured: a release build, an idle host, and a real network.

## Mistakes

- A snapshot from before the first mount has no root inode, and its error failed the listing of every snapshot. It now reads as an empty directory, and an unreadable snapshot is still listed.
- `fuser` negotiates asynchronous direct I/O by default. With all stores paused, no signal then ended a `dd iflag=direct`.
- A read of a deleted snapshot retried its freed block until the next periodic list, for up to 4.9 s. A read that waits now asks the leader every 0.5 s, and the longest took 0.51 s.
  The run had a snapshot each second of which two were kept, two writing mounts and six readers, for 45 s. All 12,609 files that were read had the right checksum, and 147 directory walks ended with `ESTALE`.
