# At a thread limit the mount aborted, and its watchdog left old pages mapped

A tester (a model) found it with a pids cgroup: the mount died at another node's write, and a mapping kept the old bytes for good. An earlier tester had seen plain reads fail with `EIO` on a host without free process ids.

**Cause.** Three places took a failed `clone` for something else.

| Place | Effect |
|---|---|
| Tokio's `spawn_blocking` panics if its pool has no thread and none can be created | The panic hook aborts |
| The threads for calls on the mount itself, and the TLB barrier processes | `EIO`, or a skipped eviction |
| The watchdog's page workers | It gave up after 3 s and exited |

**Fix.** A call that needs a thread waits for one. The main runtime keeps one job in its blocking pool, so Tokio queues instead of panicking, and a job every 2 s keeps a working thread alive and restarts the pool after the limit.
A thread for a call on the mount is now created by its task, and not by a pool thread: those could fill the limit while each waited for a second one. A failed resolver thread counts as a failed lookup.
The watchdog starts eight spare threads, and after the mount's exit it stays until it has reached every page.

Rejected: a pool whose threads never exit, which keeps the 512 of one burst; and reusing the threads for calls on the mount, which change their root and working directory.

**Tests.** `limits/thread-limit-aborts-mount-and-keeps-old-pages`, `limits/thread-limit-keeps-pages-of-killed-mount` and `limits/thread-limit-fails-read`. Each creates a child of its own cgroup, and is skipped where it cannot.

**Cost.** Ten more threads for a mount, and two for any other process. One wake-up every 2 s.

**Left.** Each page that an unanswered READ has locked blocks several workers. So if a lease expires at the limit while pages are locked, the spare threads can all block, and other pages stay mapped until a thread can be created or the reads end.
A server's Raft threads have pools of their own, so a server can still abort at the limit, which the cluster treats as a crash.
