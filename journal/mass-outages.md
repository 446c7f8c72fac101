# Outages of many clients at once

On 600 mounts, a 15 s network outage fenced 342, and 279 of those dropped completed calls. 136 fences came during the outage, for waiters that were silent too. 206 came as the first mounts returned and waited for the rest.
A client whose deadline had run out meanwhile could not even renew its lease on its return.

A later fence never makes a read stale, so the only question is who waits. `outages.rs` groups the silent clients by the time of their last renewals, and defers the fences of such a cohort.

## Options

| Option | Result |
|---|---|
| Withdraw a silent client's queued requests at the shards | Not built. Shards know no leases, and it does nothing for the fences after the return. The leader has the same information in one place: if no client renews, every waiting client is silent |
| Restart all leases when many clients return | Needs a threshold for "many", and costs a dead client's waiters another 11 s. Built instead: each return gives only that client's own cohort 11 s more. That also covers two mounts, and returns that are spread over minutes |
| Count clients, not hosts, for a rack | One dead host with four mounts would cost a minute. The host is the part of a client's name before a colon or slash |
| Count closed connections | A cancelled job array ends library clients on many hosts at once. A host that is cut off closes nothing, so those do not count |
| Wait for a rack, or only improve the replay | Measured below. The replay cannot keep a change that really conflicts, and under `churn` most fenced mounts have one |

After a power failure, the dead clients look like an outage of the majority. The first process that registers from one of their hosts shows a reboot, and the others then get 11 s.
The first version required the same name. Three seeds of the simulator, whose names have a process number, then waited 180 s after a power failure. Ending their wait at once would be wrong:
a host that has rebooted during a switch's outage registers just as the others return.

While a client whose lease has expired is deferred, and for 11 s after its return, no deadline runs, since any client may be waiting for that one. The first version [did that for shorter silences too](bugs/scale-flapping-host-suspends-all-deadlines.md). A returning client's reports of unreachable shard hosts are ignored for the same time:
its connections come back one after another, which on 600 mounts took the shards from 4 of 12 healthy servers.

The first version took the leader's own wait for an intent log for a client's, so `fsck` beside two silent clients waited 180 s. `view_waits_until_no_segment_is_open` showed that.

## Measurements

16 mounts with their own network namespaces and host names, 3 shard servers, the default lease, and `bench --threads 4 --verify`; `churn` at 600 files/s with `--time-scale 0.05`. The mounts return 0.25 s apart.
One run each, on a host that was busy with builds. "Before" is a release build of 978bb0fa, "after" a development build with only this change of the fences, and none of the replay.

| Outage | Fenced, before / after | Mounts that dropped calls | Wrong answers and errors | Seconds below half of the rate |
|---|---|---|---|---|
| All mounts, 15 s | 14 / 0 | 7 / 0 | 2,048 / 0 | 16 / 16 |
| All, 100 s | - / 0 | - / 0 | - / 0 | - / 108 |
| All, 30 s, with the leader killed after 13 s | - / 0 | - / 0 | - / 0 | - / 32 |
| All, three times 15 s, 3 s apart | - / 0 | - / 0 | - / 0 | - / 53 |
| 4 of 16, 25 s, `churn` | 4 / 0 | 3 / 0 | 1,087 / 0 | 11 / 25 |
| 4 of 16, 25 s, `pipeline` | 4 / 0 | 4 / 0 | 1,132 / 0 | 9 / 26 |
| 4 of 16, 75 s, which stands for a dead rack, `churn` | 4 / 4 | 4 / 4 | 2,453 / 1,950 | 10 / 59 |

**The cost is the last row.** Under these workloads every thread soon needs a lock of the rack, so the others stop altogether, for 60 s instead of 11. That wait ends by itself, or with `clients evict --powered-off`.
The alternative loses work on every node of a rack that was only cut off, and needs `resume` on each. So we wait.

Not measured: 600 mounts on separate machines, and one-way cuts.
