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

## Mistakes

- A snapshot from before the first mount has no root inode, and its error failed the listing of every snapshot. It now reads as an empty directory, and an unreadable snapshot is still listed.
- `fuser` negotiates asynchronous direct I/O by default. With all stores paused, no signal then ended a `dd iflag=direct`.
