# Audit of replays and refusals

The tester, a model, wrote none of the system. It tested 90e467de and a76e1342 through real mounts, in network namespaces on one 32-core host with Linux 7.3 and a load average of 60 to 190.
Its recorder and checkers were throwaway Python scripts that share no code with `logmerge faults`. All figures but those of the [retest](#retest) precede the fixes.

## Findings

Worst first. Each but 6 has a scenario that failed, and a control that passed.

| | Defect | How it was found | Cause |
|---|---|---|---|
| 1 | Two nodes each set a flag, test the other's and remove their copy. If the flag is a directory's mtime, the replay is clean and both copies go | 1 of 16 kinds of flag | `stat` of a directory logs its time only if it has to take the lock |
| 2 | One uid's lost file lock discards another uid's mapped pages of an unrelated file. A removal of that job's input can still be repeated | A directed case | Any lost lock stops every writeback |
| 3 | A sweep deletes a fenced mount's open removed files despite its pause. Calls on them fail, and the replay can end there | 7 of 74 fences under load; 4 of 8 cuts of three idle mounts | Probably a sweep that began before the fence. Not traced |
| 4 | A `rename`, `unlink` or `rmdir`, and all later work, is dropped if another node only has the old file open | A directed case | The replay requires the file to be closed, as it was the first time |
| 5 | A clean replay changes directories' times. `tar` exits 1, and a stamp file becomes older than its directory | 2 of 17 fences with `tar` | A repeated change takes a new time |
| 6 | An unrelated create in the root directory made a replay drop 1,167 operations | 1 of 74 fences | That directory's time was logged, probably for git's `lstat`. Logging every such time would make this common |
| 7 | `echo >> log` on two nodes refuses the uid, unless that append is the first uncommitted operation | A directed case | The lookup and the open read the log's inode, which counts as an answer |

These results follow the design, but can surprise a user:

- While a refused uid has a file open `O_RDWR`, every user's `read` of it fails with `EIO`.
- SQLite reported a lost lock twice as "database disk image is malformed", which is its text for `EIO` from a read. The database was intact. Sharing a WAL across nodes ended in `SIGBUS`.
- A replay on a file system that another node has filled drops its operations, and refuses the uid.
- A remote change of a file that is open here, although never read, makes a replay unclean.
- Just after a replayed directory rename, another node's `getcwd` can be old. That is a known issue.

## Promises and checks

| Promise | Check | Violations |
|---|---|---|
| Programs notice nothing unless another node took their locks or changed what they read | Random calls, compared one by one with a local file system, and both trees at the end. `cp`, `mv`, `rm`, `rsync`, `tar`, git, SQLite with a journal and a WAL, `flock`, mappings and 40 MiB streams verify their own results | 3 to 7 |
| P1 and P6: a synced change survives, and nothing is lost without an error | Three nodes share a log, a counter under `flock`, one under a lock file, an SQLite database, and a queue that they copy and remove | None |
| A replay applies a prefix, once | 3,000 uncommitted calls, with a kill, cut, pause, unmount, failover or restart of the whole cluster around the replay | None |
| A replay destroys nothing on a stale premise | 16 kinds of flag, with the removal before and after the fence; mapped outputs; directory cycles | 1, 2 |
| A refused uid changes nothing | 33 routes, among them mappings, `O_DIRECT`, `sendfile` and inherited descriptors, each against another node's view | None |
| Other uids are unaffected | Their writes, mappings and locks; remote renames and `chown` while root is refused | 2 |
| File locks are reclaimed, and a lost one refuses until it is released | `flock`, `fcntl`, a waiter, an unlock during the cut, a killed holder | None |
| The log names the lost paths | Three directed cases, on 96b7a6cb | None |
| A mount that reaches only some servers is not fenced, and one that is cut off during a credential rotation rejoins | The same programs | None |
| `status PATH` and `resume` work for an ordinary user, who resumes only their own uid | Each as three users, and `status` during a cut | None |

The checkers caught each planted violation: a changed file, a missing line, row, queue entry and output, and two counters that went back. They found 24 violations in three cuts of 0a3338e.

## Counts

A record is one call, or one iteration of a program. Faults are full and one-way cuts, cuts from some servers or all stores, pauses, second cuts and failovers. One fault can hit three mounts.

| Runs | Lease | Records | Faults | Fences | Clean replays |
|---|---|---|---|---|---|
| Private directories, up to six uids | 10 s | 85,034 | 30 | 74 | 73 |
| The same, with failovers and second cuts | 4 s | 137,628 | 52 | 148 | 146 |
| Shared files | 3 and 4 s | 30,393 | 48 | 87 | 18 |
| Tunnels; rotations | 10 s; 4 s | 38,269; 4,357 | 4; 2 | 0; 2 | 0; 2 |
| Interrupted replays | 3 s | 84,000 | 28 | 34 | 24 |
| Directed cases | 2 and 3 s | | | 176 | 120 |

Every `fsck` passed. After a cut of 15 s, the mounts answered again within 1.4 s.

**The target of no lost operation and no failed call after a 15 s cut was missed.** In the first row, 9 of 74 fences failed a program (findings 3, 5 and 6), and one lost operations.
That is a lower bound, since a program stopped at its first failure. A clean replay is thus no proof that programs noticed nothing.

## Retest

On a build from just before 39d5b9b6, the six scenarios and all 16 kinds of flag passed. No call failed in 15 fences with a lease of 10 s, or in 30 with 4 s and failovers.

That commit fixes finding 1 by comparing each directory time that `stat` has returned, which widens finding 6. After `git add`, `realpath` or bash's `cd`, another node's unrelated create in an
ancestor made the replay unclean, and the uid was refused. All three cases had been clean. The loaded runs seldom change an ancestor, so they do not measure how often this happens.

## Not covered

Older kernels, separate machines, shard servers, power loss, evictions, rollbacks, the hard backlog limit, and cuts of over 18 leases.

## Repeated on fcc2f30

A second tester, also a model, repeated the audit after the restructuring and the last fixes, with the same checkers. It did not plant violations again. No synced data was lost, nothing hung, and each `fsck` passed.

| Run | Size | Result |
|---|---|---|
| Private programs, 15 s cuts at the default lease | 18 fences, 13,946 records | No lost operation and no failed call |
| `pipeline`, the same cuts | 18 fences, 7 with nothing to replay | 2 dropped operations. In 6 more the replay was clean, but other nodes missed files until it had run |
| Private programs with failovers, 4 s lease | 18 fences, 5,191 records | 29 violations, whose logs point to the first finding |
| Shared files | 14 fences, 4,655 records | No violation |
| Interrupted replays | 10 fences, 24,000 calls | No violation |
| Flag cases; other directed cases | 32; 47 | All pass; 10 fail, as in the first audit, 6 of them for a directory's time |
| Sweeps with failovers | 120 open removed files | None lost |
| Full file system | 246 jobs, 8 at a time | Each got an error and kept its input |
| Simulation | 120 fence seeds and 255 general ones | No failure |

1. A leader change between the fence and the rejoin loses file locks that nobody took, since only the old leader knew whether they were broken. One such fault dropped 189 operations on three mounts.
   That is the design, but the manual did not say so. Replicating the locks of fenced clients would remove it.
2. The two `pipeline` fences dropped 99 and 77 operations after a changed inode. **The cause is not known**: the guess that another node had removed files that the mount had read did not reproduce it.
3. Between a fence and the replay, other nodes do not see the fenced client's completed calls. P6 permits that, but a job that was told of a file by other means gets `ENOENT`.
4. A replayed `chown` is announced after calls resume, so the new owner's remote `fchmod` failed in 5 of 8 trials, for about 3 ms.
