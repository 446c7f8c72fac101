# Many nodes append to one file

This design [caused five bugs and was removed](bugs/locks-delegate-reads-stale-log.md). Its last commit is b1c06c7.

Each append moved the file's lock and so cost a commit: 30 a second on 600 mounts. Now one client, the delegate, applies the others' appends and commits many at once.

| Simulated appends a second; 2 ms round trip and sync, free CPU | 20 clients | 600 clients |
|---|---|---|
| Mostly by moving the lock | 254 | |
| Forwarded, the file stays open | 1,238 | 28,490 |
| Forwarded, opened for each append | 837 | 21,536 |

Opening takes the shared lock, but all openers are granted together after one commit, so that needed no change.

## Exactly once

A sender that gets no reply must learn whether its append was committed.

| Option | Outcome |
|---|---|
| The delegate names its transaction before it commits | Rejected: it would wait for each sender's acknowledgement, a dead one's too |
| One item lists all senders | Rejected: every commit rewrites 1,000 entries |
| **A receipt item for each sender, in the append's transaction** | Messages need no delivery guarantee, and the shard's state is only a hint |

Receipts stay until the file is deleted, so their keys are client ids modulo 16,384. The first client keeps a key, and any other appends under the lock. At first
the higher id took it over; an audit found that the older client then got `EIO` for good.

- After a timeout the sender forwards again. Taking the lock instead would put all 600 in its queue, and the next delegate behind them.
- The sender first commits its own changes. Otherwise "task done" could survive in the log while the task's output is lost.
- A client with an advisory lock does not forward, since its fence would not stop the append.

## Detecting contention

The first three attempts stayed in the slow state that they were to end.

1. A client that had just appended still held the lock, under a pending revocation. It took that for no contention and queued for the lock again.
2. The shard forwarded from four changes of sender in 100 ms. But moving the lock allows only three on a real network. A waiting writer now counts too.
3. A client asked the shard only if the file had changed within a second. 600 real mounts that started together on an idle file therefore all queued for the lock, and made 52 appends
   a second for the whole run. Now it asks unless it made the last append itself. An occasional append to another node's file pays one round trip for that.

Through 8 mounts on a loaded host, with debug builds, processes that open the file for each append went from 72 to 3,499 a second (one run each).
