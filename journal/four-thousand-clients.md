# 4,000 clients, and the worst day

`scripts/measure-many-clients` ran on one idle 32-core host, with 3 servers, 6 shard servers, 6 stores, 8 workers and a release build without LTO. Each figure is from one run, and every run checked its answers and its remaining files.

## 4,000 library clients in eight processes

| At 98a340fc | 20,000 files/s offered; the leader is killed | 40,000 offered |
|---|---|---|
| All have connected, s | 1.7 | 1.7 |
| Files/s | 19,847 | **21,361**; the host is saturated |
| First lookup p50 / p99, ms | 28 / 851, with the failover | 281 / 784 |
| Longest call, s | 2.9 | 2.5 |
| The first and the last client have reconnected, s after the kill | 1.08; 1.36 | |
| Fences; elections without a fault | 0; 0 | 0; 0 |

- All clients connect together, at most 256 at a time, and close together. That caused no election.
- A client has 14 sockets: its session, one for other requests to the leader, and one for each shard host and each store. It has no heartbeat but its renewal and a probe of each store in every lease.
- A failover causes no lock report, since the shards stay. A cut involves no client.
- **Connections and probes do multiply by stores**, and connections by shard hosts, but not by shards. Each costs its server about 35 KiB. Closing idle connections would put a TLS handshake into a hand-off, so they stay.

**40,000 files/s are out of reach on one host.** A client at 10 files/s commits for every few files, and nearly every lookup is its first walk into that directory. A profile of 1,000 such clients was flat:
35% in the calls themselves, 18% in sending, 13% in commits, 8% in the shards' messages and 6% in idle releases. The leader's busiest thread was that of the sessions, which can overflow to others.

## The worst day

600 clients of four threads offer 20,000 files/s while merging is paused until 3,000 trees wait. When the first task of that backlog has completed, the script kills the leader, a store and four of the eight workers.

| Before the intent log was turned on | |
|---|---|
| Backlog | 3,000 trees with 560,000 files, merged in 11.3 s |
| Files in each second from the kill | 14,708; 25,318; 20,152; 20,105 |
| Longest call; the last reconnection | 1.3 s; 1.1 s |
| Fences, wrong answers, errors | None. `fsck --read-data` was clean on 1.5 million items |

That run did not record whether the killed workers had a task; the script now counts the running attempts. With the intent log on, a smaller run passed too: 200 clients and 3,000 trees of 134,000 files,
with four attempts running on four workers at the kill. It had the dev profile and an overloaded host, so its times say nothing. **4,000 clients were not run with the intent log.**

### At the hard backlog limit, and 95% full

The same kills with 200 clients, 3 servers, 2 shard servers, 6 stores on tmpfs and 4 workers. The build had the dev profile and the host a load average of 55 to 67, so the times are rough. One run each, with full lifetimes.

| | `backlog_soft_trees=1500 backlog_hard_trees=2400` | `--store-capacity 5GiB --fill-percent 95` | The same, with a longer pause |
|---|---|---|---|
| Offered files/s; pause, s | 4,000; 60 | 2,500; 35 | 4,000; 60 |
| Backlog | 2,599 trees | 2,999 trees, 148 MB | 2,535 trees, 205 MB |
| During the pause | No file starts in its last 11 s; the longest call waits 14.9 s | As offered | `ENOSPC` from 200 MB on, about half of the available space |
| Running attempts at the kill | 4 | 5 | Not counted |
| From the resume until the backlog is merged, s | 2.8 | 2.3 | 2.4, and files start again |
| Wrong answers; errors; fences | 0; 0; 0 | 0; 0; 0 | 0; 7,621, of which the ten listed are `ENOSPC`; not counted |
| `fsck --read-data` | Clean | Clean | Not run, since the script stops after an error |

The limit is passed by one cut, since it counts finalized trees. A backlog costs twice its size, for its copy in the main tree, so a pause on a full file system ends in `ENOSPC` and not in a wait.
The first attempt missed the backlog: the script's `status` took longer than the merge. It now follows the leader's log.
