# Audit of the kernel's TTLs

A model that wrote none of the [directory](name-cache.md) or [file](file-ttls.md) TTLs tested them through real mounts, with its own programs.
Dev profile, Linux 7.3, one shared 32-core host at a load of 40 to 140. "Base" is a release build of 5d7a3f18, so its times are only a guide.

## Method

A writer makes three numbered changes to new inodes in each round, since a moved directory or a contended file gets no further TTL. Four threads on two mounts read in a loop, as root and as an ordinary user.
Each result must match a state between the last returned change before the call and the last started one after it. With the changes left out, that check reported 1,335 old answers in 9,813.

| Test | Result |
|---|---|
| Directories: rename, move, exchange, replacement, removal and creation, mode, owner, ACL and mtime, remote and local | No old answer or unexpected errno in over 8 million calls |
| Racing renames of one cached directory | One winner in each round |
| Files: appends, also through `O_RDWR`, truncations, overwrites, and an overwrite with a restored mtime and a link. Readers use `stat`, `fstat`, `lseek`, `pread`, `sendfile` and mappings, also on one busy core | No old or unbounded size, and no old byte, in over 6 million calls |
| 1,140 random operations of 23 kinds, each followed by a comparison of three mounts and a local directory | No difference |
| The reading mount is stopped, killed or cut off, with a lease of 2 s. One round for each kind of change | No old answer |
| It is stopped or frozen together with its watchdog | Old answers only from mappings, `sendfile` and `fgetxattr` of an ACL, as the [guarantees](../docs/using/guarantees.md) say |
| Two nodes each set a flag, test the other's and remove their copy, while one is cut off. The flag is a file, a directory's name, mode or mtime, or a size | One copy remained in all 32 runs |
| A cut-off node has only private work, and another creates names in its ancestors | No failed call or missing file in 5 runs |

## A stall in each new shared directory

Two processes on each of two mounts created names in a new directory, and walked through one of its subdirectories. After a release of that name, the next GETATTR of the parent waited for its expiry.
The stacks showed that `vfs_mkdir`, `may_o_create`, `may_delete_dentry` and `vfs_rename` send one under the parent's lock, which the expiry needs. So it took a whole TTL.

| Build | Directories with a stall, of 20 | Longest iteration |
|---|---|---|
| Base | 0 | 41 ms |
| With TTLs | 20 | 562 ms |
| Those checks do not wait | 0 | 86 ms |

They follow the call's last lookup, and get no TTL while a name is released. An unrecognized stack waits as before. Removals, replacements and racing renames had the same stall.

## Partly solved: repeated renames under lookups

While threads on other nodes look up a directory's old and new names in a loop, its second or third rename takes up to 2.8 s. The base took 190 ms within one parent, and 892 ms between parents.

The likely cause is a reader's retry lock. It lasts until `has_finished_walk` sees three ticks of CPU time or an idle thread, and a thread that mostly waits for replies reaches neither soon.
With 2 ms of computation between the calls, no rename of 189 took over 0.5 s, against 9 stalls in 48 without. A sleep of 2 ms still left stalls, of up to 1.26 s, which were not traced.
A lower limit was not tried: it could end the lock within a long walk, whose call would then fail with `ESTALE`.

The lock now also ends when its thread looks up another name after a missing one, since a missing name ends a call's last walk. The same program ran for 10 s on three mounts, twice with each build in turn, with the dev profile and a load average of about 50:

| Three renames in each round | Rounds before | After | Stalls before | After | Longest call before | After |
|---|---|---|---|---|---|---|
| Between parents, by one mount | 18, 12 | 94, 47 | 9, 10 | 0, 0 | 1,146 ms | 172 ms |
| Between parents, by any mount | 22, 17 | 97, 44 | 11, 11 | 0, 2 | 1,253 ms | 1,252 ms |
| Within a parent, by one mount | 108, 92 | 91, 69 | 0, 0 | 0, 0 | 104 ms | 122 ms |
| Within a parent, by any mount | 38, 30 | 33, 20 | 0, 0 | 0, 2 | 475 ms | 1,253 ms |

No call gave an old answer or an error. The remaining stalls last an eighth of a lease, which is a timeout; their cause was not traced. No test asserts the gain, since it is a wall time.

A later attempt to trace them met none. Three mounts renamed one directory 144 times between parents and 511 times within one, while two processes on each called `stat` below all three names.
No call took over 1 s, with the dev profile and a load average above 100. The simulator has no kernel, and so cannot reach these timeouts.
