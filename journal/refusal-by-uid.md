# One rule after a fence: refuse the uid

## Problem

A fence leaves programs running, so a later call can depend on a change or a file lock that is gone. Version 0.3.0 guessed which calls did, from sessions, ancestors,
recent opens and timeouts, in 1,126 lines (`losses.rs`, `lost_inputs.rs`, `lost_locks.rs`). Each fix had a counterexample or a false refusal: about 40 scenarios came from it, seven stayed expected
failures, and the manual needed 686 words. Every fence also ended every file lock, although usually nobody had taken it.

## Decision

| Question | Choice | Rejected |
|---|---|---|
| Who is refused | The uid. Each request has one, and no process can leave it by `setsid` or by becoming an orphan | Process trees, which need `/proc`. The whole mount, which fails other users' jobs |
| When a lost operation's refusal ends | At `logmerge resume` | A timeout, an `fsync` or a repeated call: each had lost an input together with its output |
| When a lost lock's refusal ends | At its unlock or close. The kernel reports a close late, so a refused call first waits for the queued closes | A new lock by the same uid, since the old holder may still run |
| How locks are reclaimed | In the report of the next registration, so the answer precedes the lease and no operation needs a further gate | A separate request, which needs a gate for operations, for unlocks and for a second fence |
| What breaks a kept lock | A conflicting grant, and also an `F_GETLK` that finds the range free | Only grants. Programs use the query to decide that the holder is dead |
| Stores through mappings | No page is filled while a refused uid has the file open `O_RDWR`, and it cannot open another so | Refusing only writebacks: a store under the lost lock would pass if the lock is closed before `msync` |
| How a command reaches a mount | A `system` xattr, for which the kernel checks no permission and so needs no attributes | An `ioctl`, whose `open` waits for the cluster. A socket, which a container does not see |

- The lock message has the uid, since the holder may have closed its file while the unlock waits for the rejoin.
- A registration whose answer is lost is repeated under another id. The later stream number takes the locks over, and a delayed earlier one gets none.
- One thread can sync what another wrote. Without processes, each caller of a uid that lost a change is told once, until the resume.
- The adapter still groups threads by process for two optimizations: the commit of a removal by a user of `fcntl` locks, and the writeback of a caller's mappings before a create or removal.
  By uid, one open SQLite database would make each of that user's removals wait for a commit.
- A writeback that fails with `ENOSPC` refuses nobody, since the user must free space. It [fails one removal](#a-failed-writeback-on-a-full-file-system) instead.

## A failed writeback on a full file system

The uid is [now refused](fenced-lock-history.md#a-failed-writeback) instead.

At first only the file's next `rename` or `link` reported it. A review found the regression: after `mmap`, `close`, a store, `munmap` and `unlink` of the input, both files were lost and no call had failed.
Version 0.3.0 failed the removals of that session for a minute.

| Option | Result |
|---|---|
| Refuse the uid until a resume | The user cannot free space. Not built |
| Fail each removal until one is repeated | It covers `rm -r`, but on an unattended node nothing repeats one, so it is the same refusal. Not built |
| Fail one removal for each failed writeback | A large file has thousands, and a mapping that keeps storing [never lets `rm` succeed](bugs/pages-full-file-system-refuses-rm.md). Not built |
| Fail one removal for the uid | Parallel jobs lose their outputs together, and only one would be told. Not built |
| **Fail one removal, rename or truncation for each output and uid** | In use. A handle's further errors add none until it has reported one |

`msync`, `fsync` or `close` of the output cancels the report. `syncfs` does not, since `sync` discards its error.
`pages/input-removed-after-full-writeback` passes, and in `pages/full-file-system-refuses-rm` the second `rm` succeeds.

This reports the loss, and does not prevent every further one. `rm a b` fails for `a` and removes `b`, and another process of the uid can get the error instead of the job. Version 0.3.0 covered both within its minute.
A uid with many such outputs needs as many attempts to free space.

## Cost

- Jobs of one uid share a refusal, and so do containers that all run as root.
- Another user's mapping of a file that a refused uid has open `O_RDWR` raises `SIGBUS`.
- A process that takes a lock and then changes its uid is refused only on the locked file.
- The log names a file by its last lookup or creation, from a table of several thousand names. It gives the inode number for any other.

## Results

The manual's section has under 200 words. Six expected failures pass or are gone with their guard, and the [replay](../docs/internals/architecture.md#replay) fixes another. Twenty scenarios became rows of
`clients/lost-operation-refuses-uid` (18 jobs) and `clients/lost-lock-refuses-uid` (10 jobs).

## Mistakes

- Tests that checked the rejoin with `touch`, or made an uncommitted `chmod` in their setup, were refused as root. One then passed without reaching its mapping, and now requires that it does.
- A test that starts `logmerge clients evict` while its mount is stopped hangs: the child closes its copies of the descriptors.
