# Load reports and the health of mounts

## Problem

With two jobs saturating two mounts, `top` showed "1 commits/s": a mount batches thousands of operations into one commit and holds its locks, so the servers never see the load.
A mount that was cut off for 40 s left `status` healthy, and `status MOUNT_POINT` exited 0 on it, since it checked only refusals.

## Load

Only the mount knows the uid and the latency, so it counts, in the one function through which FUSE requests pass. It reuses the two clock reads that the thread policy already makes.
Bytes are counted where a read's length is known: a request for 128 KiB of a 100-byte file is 100 bytes.

The first three options were rejected by arithmetic, and not built.

| Transport | At 4,000 mounts | |
|---|---|---|
| `top` asks each mount | 4,000 connections for each refresh | Clients listen on no port |
| In each lease renewal | 4,000 larger messages a second | On the path that must never queue |
| In each node report, every 5 s | No new message | Two mounts would show a new job up to 10 s late |
| **Its own request, whose answer sets the next period** | At most 400 a second, and none from idle mounts | 2 s up to 800 clients |

The leader only stores a report. It sums them when `top` asks, on a blocking thread.
`prometheus-client`'s histogram locks and searches for each observation, and has no bulk update. So requests increment plain buckets, which a task adds to an exported histogram each second.

### Cost

A release build with frame pointers, on a shared 32-core host. `perf record -g` sampled one mount process for 8 s, once for each workload. A sample counts if any of its frames, inlined ones included,
is in the code that counts or reports. That leaves out the socket I/O of one report every 2 s, and a few instructions in the request function.

| Workload | Requests/s | Samples | Share of the mount's CPU time |
|---|---|---|---|
| `private`, 1 thread | 17,800 | 22,379 | 0.25% |
| `private`, 4 threads | 15,200 | 47,442 | 0.55% |
| `listxattr` in a loop | 25,900 | 22,016 | 0.25% |

The leader was timed in the simulated cluster, with a development build, 4,000 registered clients and 500 uids. The times include the sender's work, and no system call. Ranges are of three runs.

| Uids in each report | Its size | Each report | One summary for `top` |
|---|---|---|---|
| 2 | 163 B | 6.3 to 7.4 µs | 7.4 to 7.6 ms |
| 16 | 1,031 B | 15 to 16 µs | 23 to 24 ms |

At 400 reports a second that is at most 0.6% of one core, and a running `top` adds up to 1.2%.

## Silent clients

The first plan was to list the registered clients whose leases have expired. That misses the worst case: a mount that another node waits for is fenced after 11 s, which unregisters it.
So the leader remembers whom it has fenced for silence, until a client with the same name registers. That is soft state, and a failover loses it; the mount's own metrics and `up` still alert.

`healthy` had two uses: a summary for people, and the condition under which a node may be stopped. A crashed compute node must not stall a rolling restart, so the leader's flag keeps the second meaning, and `status` adds the silent clients.
They count for 180 s, after which the cluster would have fenced any client. They stay listed for an hour. With one limit of an hour, a killed library program would have degraded the cluster for that long.

## `status MOUNT_POINT`

It made its system call on a thread, with a timeout. That suffices while the request is in the kernel's queue. Once the mount has read it, no signal ends the wait, and the process cannot exit or close its output.
A child process now makes the call. `operator/status-shows-a-cut-off-mount` stops a mount that has read the request.

The first rule for a stalled commit was the client's existing one, a period without write progress. Its test failed: that counter also rises while the stores are connected but do not answer. The rule is now the age of the oldest commit.

## Not done

Library clients report no load, since they have no single function for all calls and no task for it. Metrics have no label for the type of request or the uid.
The dashboard's queries are parsed by `promtool` and its metrics are checked against running nodes, but it has not been opened in Grafana.
