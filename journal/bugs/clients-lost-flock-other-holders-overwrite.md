# After a fence, an orphan wrote on under a lost `flock` lock

Script and test: `clients/lost-flock-other-holders-overwrite`. Found while fixing [clients/lost-flock-command-overwrites](clients-lost-flock-command-overwrites.md).

An orphan, the receiver of a descriptor, a process that had closed a duplicate, and an inheritor's mapping each overwrote the next holder's synced data.

**Cause.** `/proc` does not show a descriptor's open file description, so the mount guessed it from the caller's ancestors.

| Option | Outcome |
|---|---|
| Refuse every change on the mount while the handle is open | Not built: one forgotten process would end all jobs of the node |
| Refuse every process that has the file open | Not built: it refuses the next holder on that node |
| **Duplicate the caller's descriptors of the file with `pidfd_getfd`, and call `ioctl` on each** | Kept (`dispatch/lost_locks.rs`). That request names the handle. It covers `fcntl` locks too |

**Cost** (not measured). While a handle that lost a lock is open, each change on that mount starts a thread and lists its caller's descriptors. If the mount may not trace the caller, any descriptor of that file counts as lost.
