# Audit of the lock shards and the new caches

The auditor, a model, wrote none of the system before this audit. Its recorder and checkers were throwaway Python scripts that share no code with
`logmerge faults`. Everything ran on real mounts, on one 32-core host with Linux 7.3 and a load average of 100 to 320. [Earlier audits](audit.md) end at 5523b82.

## Findings

| | Defect | How it was found | Cause | State |
|---|---|---|---|---|
| 1 | A mount spun forever, was fenced and never rejoined | Seeds 9103 and 9105, and probably once without a fault | A file's release repeated its round without yielding, while a request waited for the network | Fixed in 79fdaa0 |
| 2 | `pread` and `sendfile` returned zeros from an old end of the file to the end of that page | Four recorded reads, one far from any fault. Then once or twice in 20 s: two mounts append through `O_RDWR`, and one also reads | A thread that assigned the size slept on a page, the release stopped waiting for it, and it then zeroed the refilled page | Fixed in 7573b87. None since in 180 s with 54 pauses |
| 3 | Two reads of a mapping never returned after their mount was stopped and fenced | The check that every call returns | Not found. 01aa496 fixes a deadlock that fits | Not seen since |
| 4 | Every forwarded append of a client failed with `EIO` once a client with an id higher by 16,384 had appended | Reading | Both shared one receipt | Fixed in 0bf6380 |
| 5 | The append of a killed process appeared after another node had rewritten and synced the file | Reading, then on mounts: stop the delegate while it waits for the lock | A delegate kept its queue across a fence | Fixed in 11db5b1 for a fenced delegate, by the auditor. For one that stalls without a fence it is a known defect, not reproduced in 4 attempts |
| 6 | With `--no-loop-device`, `umount` and `sync -f` succeeded and 0 of 200 files survived | By hand | The kernel forwards neither | Documented. `logmerge umount` commits |
| 7 | The `unmount::` tests ignored `LOGMERGE_TEST_BINARY` for their own mount | They failed at 5523b82 for the wrong reason | | Fixed in 270cb2a |

Finding 2 first looked like the documented exception for a thread that gets no CPU time for an eighth of the lease. The record ruled that out: among 189,823 pauses between two
calls, the longest was 0.14 s. Pausing a busy delegate 24 times never showed finding 5. It took two appends 40 ms apart, behind a stopped holder.

## Promises and checks

Each mount runs 15 processes that record every call. A change is **confirmed** if the next `fsync` of its process succeeds. It was then never lost, so it must be visible
from its own return. After the last fault every node is killed, everything is read again, and `fsck --read-data` runs.

| Source | Promise | Check |
|---|---|---|
| P1, P2, P6 | Visible at once; the last change wins; nothing that another node saw is lost | Versions in bytes, mappings, names, symlinks, xattrs, times, owners, sizes and directory names, read by path, descriptor, mapping and `sendfile` |
| P3, P4, P5 | Merges apply once; no early free; the backlog drops nothing | The event checks of `logmerge faults`. In the recorded runs, a merge every second and `fsck` |
| Semantics | One winner of `O_EXCL`, `mkdir`, `link`, `symlink` and `RENAME_NOREPLACE` | All mounts race for a new name ten times a second |
| Semantics | Appends land once, at the true end | Four ways to append; order, presence, and every read and size against the final file |
| Semantics | An unlinked file stays usable while it is open | The first read comes up to 12 s after the open |
| Semantics | Renames form no cycle; listings have each stable name once | Ten directories moved into each other; slow listings of 9,000 names under writers |
| Semantics | Commits keep the order of all threads; file locks exclude | A chain of writes through four threads; a counter under `flock` |
| Semantics, waits | An error needs a fence or a dead mount; every call returns | Each errno against the logs; 90 s after the last fault |

The faults were 24 combinations of killing, pausing and draining shard hosts and the leader, killing, pausing and evicting mounts, and killing a store. Shards were split and moved throughout.
Partitions and disk faults came only from `logmerge faults`. Not checked: ACLs, `getcwd`, mounts without root, old kernels under faults, and more than six mounts.

The checkers passed 50,415 calls and 10 faults at 5523b82. They failed on these deliberate defects, with six faults each. The check of the commit order fired only on an edited record.

| Deliberate defect | Reported |
|---|---|
| A new shard ignores reported locks | 82 names with two winners, 509 lost appends, 2,309 stale reads, 973 wrong names in listings, 189 lost increments, a directory cycle |
| It does not wait for a silent client | One name with two winners |
| It ignores open inodes; listings take no lock | One `EIO` on an open file; three wrong names |
| Releases invalidate no pages, names or attributes | 799 stale reads, 3 corrupt ones |

## Runs

| Commit | Workload | Faults | Result |
|---|---|---|---|
| 45b9394 | `faults run`, seeds 9101 to 9105; 9102 and 9105 without shard servers | 218 | Finding 1, twice |
| 45b9394 | Recorded, leases of 2, 3 and 10 s: 945,923 calls | 106 | Findings 2 and 3 |
| 79fdaa0 | `faults run`, seed 9106 without shard servers and 9107 with | 120 | Passed |
| 79fdaa0 | Recorded, mostly appends from six mounts: 51,814 calls | 40 | Passed |
| a663a60 | Recorded: 352,871 calls | 62 | Passed |
| 1db1048 | `faults run`, seed 9109; recorded: 86,045 calls | 90 | Passed |
| 1db1048 | `faults run`, seed 9110, without shard servers | 60 | Passed |
| f9aba3c | `faults run`, seed 9111 with shard servers and 9112 without | 110 | Passed |
| f9aba3c | Recorded, one run with mostly idle mounts: 224,936 calls | 45 | Passed |
| **309db19** | `faults run`, seed 9113 with shard servers and 9114 without | 70 | Passed |

309db19 is the last commit audited, and has the code of f9aba3c. In all there were 921 faults, 225 of them on that code.

## The shard rules

The code of recovery, handover, held releases and routing was read against the six rules of the [design](lock-shards.md), and again after f2d03f5 let messages pass a lagging log. No
counterexample was found. The reading missed one race that its author then found: a handover that overlaps a running grant (f599787).

## The six known losses

Tried by hand at 45b9394, with the same script on both binaries.

| Case | 5523b82 | Now | Its test at 5523b82 |
|---|---|---|---|
| `recover` from an outdated server; two empty servers; a minority whose peers are paused | 50 of 100 files, in each | Refused, also with a wrong code, and cancelled by Ctrl-C; 100 files | Fails |
| A mount started at boot, 5 minutes before `recover` | Gave up after 60 s | Mounted. A second start was refused | Fails for the second start. The unlimited wait has no test |
| `umount` and `sync -f`, then a crash | 0 of 200 files | 200 | Both fail, with no file left |
| `cp` and `tar -S` of a mapped file | Wrong contents | Equal | Fails |
| A mount with the `/proc` of another PID namespace | Mounted | Refused | Fails |
| Twelve spellings of an address list | 8 were accepted with wrong addresses | 5 work, 7 are refused | Fails |
| Two stores on each of three hosts, one host down | 44 to 55 of 256 groups unwritable | Every group stays writable | Needs new interfaces |

**Not confirmed:** the failed `fdatasync`, the cgroup freezer and the `io_uring` append, on either binary. They need the emulated guest, and three attempts there timed out on this host.
The freezer's test passes at 5523b82 on Linux 7.3, and a plain `RWF_APPEND` from another PID namespace was right on both binaries.

**Upgrade**, at 45b9394, f9aba3c and 309db19. In the last run a cluster of 5523b82 was killed under load with a Raft snapshot and 19 unmerged trees, and started by the changelog's steps.
All 3,636 synced files had their contents, attributes and xattrs, also
after a merge. They were then overwritten in parts, merged, crashed and checked again. `fsck` was clean each time, all space returned, and the old binary refused the directories.

## Changed tests

Of the test functions of 5523b82, 70 were changed, and 34 removed or renamed. No limit, seed count or workload of a fault test was reduced. Most follow a new interface, or went with their code. These check less:

- `FIONREAD`, and the position and `RLIMIT_FSIZE` check of an append, which are no longer promised. Their tests now check the data, or are gone. So an append under `ulimit -f` can now raise `SIGXFSZ` after an outage.
- The rate of renames of directories that every mount uses was tested on 100 mounts. Now only their completion is, on 8.
- `absent_names_are_released_after_a_listing` keeps its limit of 0.5, but its lister now stays active. With an idle one the cost is 0.53.
- The three unit tests of move locks have only simulated scenarios as successors.
- A client now invalidates its pages at the fence, not when its lease ends. The tests of the watchdog cover the time between.
