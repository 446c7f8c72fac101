# Open: a restart of all shard servers overloads the leader

A model met it between two [runs at full size](../time-at-full-size-0.5.md), once. 1,000 idle mounts had about 3 million cached lock ranges. The 16 shard servers got SIGTERM a second apart, and each was started again when it had exited.
Four had not exited after 10 s, and were killed. One client machine was replaced during the outage, after its mounts had stopped.

| Seconds | Event |
|---|---|
| 0 to 3 | Two of the remaining shard servers lose their shards, because one client each could not reach them |
| 6 | A new shard waits for reports. The followers' pings of the leader time out from now on |
| 12 | The leader has over 4,096 pending handshakes, and aborts the oldest |
| 38, 86, 136 | The leader steps down, since it reaches too few stores. Each successor starts one shard, and the same follows |
| 175 | The shards are on the shard servers again, and the cluster is healthy |

Fences were deferred, for up to 310 clients at a time. The next run found no wrong answer.

**Cause, inferred from the logs.** With no usable shard server, the leader hosts one shard with all keys. Every client sends it all its ranges, gives up on the connection when a ping is unanswered, and sends them again.
`status` showed one shard on the leader while all 16 shard servers were up and had none. Why they stayed unused was not traced.

**Not known.** Whether a plain failover does the same with this many ranges; earlier ones on 600 mounts did not. Whether 978bb0fa does it: [popular siblings](../sibling-directories.md) fill the lock caches further.

**No fix was tried, and there is no test.** Leads: admit a bounded number of reports at a time; answer a ping while its connection's report waits; keep the shards' boundaries when the leader must host them.
