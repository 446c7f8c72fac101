# Emulated round trips and syncs

## Problem

On one host a round trip takes tens of microseconds, so a change that saves one looks worthless, and a change that saves a thread hand-over looks decisive. Separate machines reverse
that order, but are scarce and noisy. The costs for each file were also gathered by hand, from patched builds.

## Options

| Option | Result |
|---|---|
| `netem` | Needs root and a kernel module that some test hosts lack, and cannot delay a sync. Not tried |
| A queue in the RPC writer, with tokio's timers | The prototype. It puts a second path into the hot loop, and those timers add 1 to 2 ms to a delay of 2 ms |
| **A wrapper of `Network::connect`, with a `timerfd` for each direction** | Chosen. With the default of zero it is not constructed, and no other code knows of it |

The delays are settings, so library clients and later `cluster up` runs get them from `cluster.toml`. The wrapper copies each byte twice and adds two task switches in each direction, so
`scripts/measure-hand-offs` measures CPU time without it. That script takes bytes from the kernel's TCP counters and needs no new metric, so its `costs` phase also runs on earlier releases.

## Costs

300 library clients offer 15,000 files/s, with 8 s of warm-up and 10 s timed, in [two series on one host](one-host-0.4.0.md). The column with 14 shard servers is from the second machine. Counts, bytes and CPU times are for each file.

| Runs 1; 2; 3 | 0a3338e, 6 shard servers | c149a35, 6 | c149a35, 14 |
|---|---|---|---|
| Files/s | 14,816; 14,849; 14,831 | 14,840; 14,840; 14,851 | 14,828; 14,819; 14,836 |
| Raft records | 0.098; 0.097; 0.1 | 0.099; 0.097; 0.098 | 0.098; 0.099; 0.1 |
| Messages to shards | 1.105; 1.144; 1.183 | 1.124; 1.166; 1.142 | 1.134; 1.083; 1.098 |
| Store traffic, bytes | 9,349; 9,518; 9,763 | 10,187; 10,187; 9,142 | 12,554; 12,664; 12,653 |
| The leader's output, bytes | 223; 219; 222 | 222; 211; 222 | 401; 408; 413 |
| Of that, to servers and shard servers, bytes | 199; 198; 200 | 200; 193; 200 | 379; 379; 384 |
| Client CPU time, µs | 415; 403; 406 | 388; 486; 379 | 463; 405; 406 |
| Server CPU time, µs | 86.4; 91.7; 93.6 | 86.1; 90.1; 84.9 | 100.1; 100.9; 98.4 |
| Shard server CPU time, µs | 170; 182; 187 | 165; 189; 168 | 244; 242; 243 |
| Of that, applying records, µs | 21.6; 21.1; 21.4 | 18.9; 24.9; 19.1 | 46.3; 49.6; 50.1 |
| Store CPU time, µs | 138; 132; 139 | 137; 124; 130 | 141; 151; 150 |
| Worker CPU time, µs | 1.1; 1.2; 1.4 | 1.7; 3; 0 | 7.6; 9; 6.9 |
| First lookup p50 in the first 10 s, ms | 7; 7.2; 6.7 | 6.6; 7.4; 10 | 9.8; 7.4; 8.1 |
| First lookup p99 in the first 10 s, ms | 120.6; 32; 112.7 | 53.7; 53.7; 64 | 137.4; 84.9; 111.7 |
| Steal time of the run, s | 0.6; 21.6; 18.2 | 0.7; 93.4; 34.8 | 44.3; 1.8; 1.8 |

No cost differs clearly between the builds; the median of the store traffic is 7% higher, with overlapping ranges. The leader's output and the time to apply records grow with the number of shard servers.
Few files are deleted in so short a run, so it understates the cost of merging.

| c149a35 with delays, runs 1; 2; 3 | p50, ms | p99, ms |
|---|---|---|
| First lookup in `churn` at 3,216 files/s | 49.3; 46.4; 49.8 | 79.7; 77.6; 78.6 |
| `fsync` at 480 files/s | 33.6; 33.2; 33.8 | 46.7; 48.2; 47.4 |

Steal time was under 1 s in each. The prototype gave 27.7 and 45 ms for the first lookup, and a p50 of 29.6 ms for `fsync`. The first lookup is 1.8 times that, and a slower build was suspected.

**The shard servers make the difference.** The phase starts six by default. Two clusters of 950f694, in the dev profile and side by side on one idle host, gave these in one run each:

| Shard servers | First lookup p50 / p99, ms | `fsync` p50, ms |
|---|---|---|
| 0 | 29.8 / 45.4 | 31.7 |
| 6 | 47.2 / 84.4 | 31.9 |

So the emulation agrees with the prototype when the leader has the locks. A release takes effect only when its host has applied the commit, and a shard server gets the log later than the leader.
That is the probable cause, but it was not traced, and 17 ms is more than one further hop explains. It was [traced later](shard-feed.md#the-first-lookup).
