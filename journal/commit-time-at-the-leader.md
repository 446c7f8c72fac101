# Why a commit takes 23 ms at the leader

## Problem

On 600 mounts a commit waited 23 ms at the leader, with round trips of 2 to 4 ms, and the leader's runtime threads used 1.0 cores at both 40,000 and 105,000 files/s. A limit of one core was suspected of causing the wait.

## The wait is two durable steps in series

It reproduces on one host without any saturated thread. Both runs had 4 ms round trips and 2 ms added to each sync, and a temporary histogram at the end of the Raft step.

| Means; one run each | 600 library clients, 12,000 files/s, 5 servers | 80 mounts, 4,000 files/s, 3 servers |
|---|---|---|
| Commits a second | 1,360 | 426 |
| Until the command has applied, ms | 11.5 | 9.6 |
| Until the witnesses have its position, ms more | 12.7 | 11.4 |
| Busiest thread of the leader, cores | Raft, 0.47 | Raft, 0.32 |

Each step costs a round trip and a sync, about 7 ms with the disk's own time. Raft adds half of `raft_entry_interval` and the rest of the sync that is running. It has eight entries in flight, so it waits for no earlier round trip.
A witness has one record in flight, so a commit first waits for the rest of that one. No session was relayed.

| Option | Estimate | Outcome |
|---|---|---|
| Several records in flight for each witness | 2 to 4 ms, for twice the syncs | Not built. An early release takes effect when the command applies, so a hand-off does not wait for this step, and an `fsync` that the intent log serves waits for neither |
| Record the position while Raft replicates the entry | 7 ms or more | Unsafe: a witness could then name an entry that is never committed, and the servers would take its absence for an old disk |

## The one core did not reproduce

| Leader, one run each | Runtime threads, cores | Session thread, cores |
|---|---|---|
| 80 mounts, 8 stores, 4,000 files/s | 0.08 | 0.17 |
| 4,000 clients, 6 stores, 20,000 files/s | 0.12 | 0.76 |
| 600 clients, 48 stores, 100 workers, 40 million items, 12,000 files/s | 0.26 | 0.28 |
| No client, 48 stores, 200 workers, on an overloaded host | 0.20 | 0 |

Those threads serve the stores' 12 polls and reports a second each, the workers' polls and the nodes' reports, and take over session tasks when that thread is behind. Most of this does not depend on the rate, which fits two equal figures.
Their profile was flat, and half of it was sleeping and waking. The figure is also the sum of four threads and of a blocking pool with the same name, so it need not be any thread's limit.
The samples of the full-size run were no longer available, so **its cause is still not established**. A profile of that leader would decide it.

The rate had another limit. `churn` without `--rate` is a closed loop, and a thread spent 23.7 ms on a file: 2,400 threads then start 101,000 files a second, and 105,400 were measured.
At that latency 200,000 files/s need 4,800 threads.
