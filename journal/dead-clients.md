# Waiting for a dead client

## A killed mount

Its files waited for its lease, although its watchdog had emptied the kernel's caches within milliseconds. The watchdog now reports the exit, and the leader fences at once.

| Question | Choice | Rejected |
|---|---|---|
| What proves the exit | The process's pidfd, and then a second invalidation without a blocked notification, on a live connection | A connection reset, which a firewall can send. The first invalidation, since a dying thread can still reply |
| After `umount -f` | No report | Notifications then fail silently, and mappings keep their pages |
| What identifies the client | Its id, a Raft position and the generation's nonce | The id alone, which a restored cluster issues again. A token in the leader's memory, which a failover loses |

`scripts/measure-faults --faults mount-killed --mounts 8 --rate 1000 --duration 15`, one run each, on one shared 32-core host at a load of about 100:

| Build | Longest call | Seconds below half of the rate |
|---|---|---|
| 5d7a3f18, release profile | 10.19 s | 10 |
| With the report, dev profile | 0.05 s | 0 |

## The leader and a client together

**Not solved.** Without shard servers the leader has the only lock table. Its successor grants only what the reports prove free of the silent client, until that is fenced 11 s later.
These designs were examined by reading, and none was built or measured:

| Design | What stands in the way |
|---|---|
| A replicated bound by inode group or directory | `churn` renames one file in ten to a new name in a shared directory. Every busy client's bound has those directories, so each thread stalls within about ten files |
| An exact bound, extended before each grant | A Raft commit in each lock request. Limiting it to quiet clients helps only if the dead one is quiet, and slows exactly their first lookups |
| A copy of each grant on a follower | Twice the lock messages, and a hop in each grant |
| Shards on the followers | The same wait after the loss of a follower and a client |
| Replicate grants in batches, and let a client use an unconfirmed one for only 1 s | No added latency, and the most promising. But it is a second, shorter lease, and a mount's watchdog alone needs 2.5 s |

Each bound must also cover open files and the users of directories, which outlast their locks.
By design, the watchdog's report also ends this wait if the mount was killed and its host is up, since the watchdog retries through a failover. `clients evict --powered-off` does so for a dead host.
