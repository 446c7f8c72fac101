# What limited the third series at full size

[That series](time-at-full-size.md#results-ea211b9c) left three questions. Each was reproduced on one host, whose load average was 50 to 220 from other work. So stack samples, counts and simulated times are the evidence,
and rates are only compared back to back.

## Renames into shared directories wait for their own mount

Linux holds one mutex for each mount, `s_vfs_rename_mutex`, during every rename between two directories. That includes the LOOKUP of the target, in which the mount requests the name's lock. The suspects had been the hot
directories' shards and their holders.

`churn` ran on 12 mounts with `emulated_round_trip=16ms`, and the callers' `/proc/PID/task/*/stack` was sampled five times a second. One run each; the second had 32 shared directories, so that all were contended.

| Threads on each mount | Rename into a shared directory, p50, ms | Callers that wait for the mutex | Callers inside a rename's requests, on 12 mounts |
|---|---|---|---|
| 12 | 157 | 53.3 of 144 | 13.6, with renames within a directory |
| 4 | 19 | 0.8 of 48 | At least 4.5 |

So a mount makes at most one such rename in each hold time, and further threads only queue. With a tenth of the files, 200,000 files/s need a mean hold time under 30 ms on 600 mounts, and under 50 ms on 1,000.
The stacks were not sampled on separate machines.

The hold time was one lock request while the shard's item cache still knew that the new directories were empty. Once it has evicted that, and in any older directory, a read of the main tree followed, to show the name absent.

| Option | Outcome |
|---|---|
| **Read the name's nodes during its lock request**, from the last granted main root | Chosen. It only fills the node cache, and changes no message |
| Do that for every missed name | Rejected on paper: first lookups get their items with the grant, and would each read a leaf for nothing. So a directory must first have needed such a load |
| Fail the LOOKUP with `ESTALE`, and wait for the lock in the path walk of the kernel's retry | Not built. It would take the round trip out of the mutex, but uses the call's only retry, which [directory moves](directory-moves.md) need. Relative names have no walk to wait in |
| Lock the name ahead | The mount first learns it under the mutex |

| Renames into a merged directory of long names | Without | With |
|---|---|---|
| Simulated mean, ms: 20 clients, 2 ms round trips, 2 ms disk reads, 20,000 names | 5.3 | 3.7 |
| Store reads for each of those renames | 0.82 | 0.82 |
| Renames a second on each of 4 mounts with 4 threads: 8 ms round trips, 60,000 names, three alternating runs of 7 s | 69; 64; 60 | 99; 100; 83 |

One round trip would allow 125. **`churn` on one host does not show this gain**: its shards never evict the new directories, and a few mounts soon cache every leaf. On separate machines, `client_name_readaheads` says how often it applies.

## The intent log had little to do

A saturated caller serves a hand-off only after its current call and its earlier hand-offs. By then another reader's record or a commit has usually covered the file. If reads arrive at the rate λ and are late by D, a client needs about
λ / (1 + λD) syncs a second. Simulated `churn` on 20 clients at 150 files/s each, with lifetimes × 0.15 and a fixed delay before each read:

| Delay, ms | Records for each file | Forced commits for each file |
|---|---|---|
| 0 | 0.097 | 0.013 |
| 350 | 0.025 | 0.022 |
| 600 mounts, 4 threads, for comparison | 0.018 | 0.026, with timed ones |

The delay of 350 ms was derived from that formula, and not measured at full size; `first_lookup_queued` in the report has it. The run without the log agrees: it had only 0.022 more commits for each file.

Wrong guesses were `intent_record_limit`, which at most 12 of 9,000 syncs exceeded, and slow appends, of which none failed with one-way latencies of 1 to 8 ms. One small loss was found and left: a client pauses its records when a reader needs the commit of
*any* key within 50 ms. With 20 clients that turned up to 8% of the syncs into commits. By reading, it shrinks with the number of clients.

## The merge backlog was its schedule

By reading, nothing had fallen behind. On busy stores the leader cuts every 20 s, and [spreads a round](../docs/internals/merging.md#scheduling) of 150 or more tasks over 15 s. So the oldest commit reaches 35 s plus the last task, at any rate, and the series had 35 to 39 s.
The first large round retires 10 + 20 + 15 = 45 s after the start, which is when the unmerged bytes first fell. At 200,000 files/s that would be about 19 GB, against a soft limit of 32 GiB.

Two local runs tried to reproduce that, and the loaded host let neither keep its stores busy. In one, rounds of 21 and 18 tasks were cut 20.0 s apart, planned in 0.06 s, and started a task every 100 ms. **Flatness above 40,000 files/s is still not shown.** That needs a run of at least 120 s.

The 12 to 29 s after the load are not merging: the benchmark does not wait for it. Each host gets an equal share of the hand-offs, and each thread waits for its last reply. So all hosts probably end when the slowest has served its queue.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| A mount's renames between directories are serial, with one round trip each | 100 a second at 8 ms |
| A first lookup makes two requests in series, for the task directory and for the file | 6,531 and 7,140 requests for 6,788 first lookups and 3,158 remote unlinks on 12 mounts, in a trace of about the timed phase: 70% of all time that operations waited |
