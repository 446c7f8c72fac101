# Another node's exchange gave `getcwd` a temporary name, and could detach a mount

A tester (a model) found the first with `names/getcwd-returns-temporary-name`: 735 of 7,371 calls returned a 256-byte name that never existed. CI found the second with
`posix::submounts::submounts_follow_a_remote_exchange`. It recurred once in about 8,000 exchanges on an overloaded host, in a run with a stall of 1.09 s.

**Cause.** A lookup moves a dentry only to a free name, so [the fix that keeps submounts](names-remote-rename-detaches-mounts.md) moved each directory aside first. Up to four threads then
looked up the same two names. The lost mount was too rare to trace. Reading found five ways to lose it, and each is closed.

| Race | Fix |
|---|---|
| An old name was protected for 1 s after the table's change, although the kernel might not have followed | That time does not run during an update |
| `mountinfo` showed the temporary name, and the table the old or the final one | A path is matched against every possible location |
| A late revalidation of one directory was answered with the other, which had taken its name | The name is given away only after a grace period |
| An update that waited for another's thread discarded that thread's result. The next caller's revalidation then got `ESTALE` | Such a restart is delayed to the next request |
| The stack of a caller that was still on a CPU was read only four times | Only polls of a sleeping thread count |

**Fix for the name.** The mount calls `renameat2(RENAME_EXCHANGE)` on itself and answers that RENAME without a change, so the kernel exchanges the dentries in one step (`directories/dentry_exchange.rs`).
[Where the kernel refuses](names-exchanged-mount-point-has-temporary-name.md), the temporary name remains.

**Failed attempt.** The added checks in LOOKUP first ran on every mount. `nodes_that_exchange_the_same_directories_always_succeed` then stalled and got `ESTALE` in a third of its runs, at a load average of 400.
They now run only if the last scan has found a submount, which left 1 failure in 32. Inferred cause: each read of the entry could wait an eighth of a lease for a move that waited for its caller, and two such
waits reach the timeout of the move locks. A LOOKUP now waits once.

**Cost.** An exchange of directories with submounts takes about twice as long. The grace period ends after an eighth of a lease.
