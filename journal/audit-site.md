# Audit of quotas, mount health, fstab and finalization

A model that wrote none of these features tried them from the manual, on real mounts of a local cluster. Most runs had `bench churn` at 30 to 300 files a second beside them.

## What held

| Promise | Trial | Result |
|---|---|---|
| No call exceeds a limit, and the limit is reachable | 12 processes on 4 mounts race to a project's, a user's and a group's limit, 8 times | Each ended exactly at the limit, with `EDQUOT` from the call |
| Usage is exact | Random creations, links, `chown` and directory renames, while three loops of `quota set` and `remove` run. 17 rounds, 13 with a killed leader or mount, a paused mount or a restart | Equal to a walk of the tree in all 68 comparisons; `fsck` clean |
| The table of calls at a limit | Overwrites, holes, truncation, renames, links, mappings, open removed files, `df` | As documented |
| A dead or paused holder of credit | Killed or paused with and without `fsync`, also with a failover | Never above the limit, apart from the eviction below; waits of at most 11 s |
| `top` | 50 calls a second of known sizes by four uids | Bytes, changes and errors within 2% |
| `status PATH` | A killed and a paused leader under load | No outage |
| `remount` | `ro` and `rw`, with open files and remote changes | As documented, apart from the exchange below |

The comparison with the limit can fail: it showed 603 inodes of 503, and 382 of 503, in the cases below.

## Defects

| Defect | Cause | Outcome |
|---|---|---|
| With one of three stores down, every busy mount reported `stores_unreachable` while `churn` kept its rate | A block that a merge has freed counts as unavailable while a replica is silent. The retry succeeds, but each failure marked a stall for 7.5 s, and the marks overlapped | Fixed: one operation must have been failing for a lease |
| `quota set --path` discarded all 50 unsynced files of a mount that was paused for 30 s | The walk caused the fence, and then changed the project ids of inodes that the replay compares | Fixed: the command suspends the walk while a client is silent |
| A mount that was killed after its fence kept its credit for 180 s, and its record as a fenced process | The leader ignored the exit of a client without a lease | Fixed. An eviction now frees the credit at once too, instead of within 5 s |
| In a mount, `quota set --path ./var` limited `/var` if `./var` did not exist | Any path that did not resolve started at the root | Fixed |
| `finalize --evict-fenced` failed on a finalized cluster while a node had not reported | It checked the nodes before the version | Fixed |
| A paused mount replayed its changes after `clients evict`, and exceeded a limit | Its fence record had been sent before the eviction | Documented. Nothing is lost |
| After `remount,ro`, `getcwd` returns a temporary name during a remote exchange of directories with submounts, in 8 to 25% of the calls | The mount's own exchange gets `EROFS` | A known issue |

## Rejected

- **A replay that ignores project ids.** It repeats stored values, so it would restore old ids below directories that the walk has finished. It now [derives them again](replay-and-projects.md).
- **A writable superblock during that exchange**, as on a mount that started read-only. The process of a remounted one refuses no change, so its bind mounts would be writable meanwhile, and for good if a removed file is open.

## Limits of the walk's suspension

It polls the leader each second, and resumes 5 s after a client has registered again. A longer replay, a stalled command, or a new leader that has forgotten a fenced client can still cause the loss, which is reported as after any fence. The last case was reproduced with a finalization between the fence and the command.
The library's `create_project` does not wait; `AdminClient::run_between_replays` adds that.
