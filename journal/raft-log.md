# The Raft log

## Problem

Passing a dirty lock between nodes waits for a Raft commit, whose roofline is one round trip and one `fdatasync`. The plan was to keep
the log in redb, which detects a corrupt last commit only with two-phase commit, that is, with two syncs.

## Options

Median time of one durable append, in each of three runs of 1,500, with the four methods interleaved. The host had 32 cores and a
load average of about 70, so only the ratios mean much. Times from 1 ms up were printed to whole milliseconds.

| Method | 1,000 bytes | 32,000 bytes |
|---|---|---|
| redb, two-phase commit | 2, 3, 1 ms | 3, 2, 1 ms |
| redb, one phase | 1, 1, 0.78 ms | 2, 2, 1 ms |
| Append to a file | 0.72, 1, 0.48 ms | 1, 1, 0.71 ms |
| Overwrite zeros written 256 KiB ahead | 0.52, 0.69, 0.40 ms | 0.98, 0.66, 0.36 ms |

We chose the last, about three times faster than redb in its safe mode. redb was measured by itself and never put under openraft.

- The write that crosses the end of the file carries the next zeros, so there is no background preallocation.
- Truncations and purges are records, so nothing is overwritten and neither waits for the disk.
- One frame per sync lets recovery tell a torn write from corruption.
- Entries are read from memory, which costs 1.25 times the snapshot threshold, plus what arrives while a snapshot is written.

## Result

`cargo run --release -p logmerge-raft --example commit_latency -- DIRECTORY`: three replicas in one process on six threads, loopback
TLS, one shared disk, commands of 1,000 bytes, a tiny state. Two runs, on the same overloaded host:

| Operation | Callers | Per second | p50 | p99 |
|---|---|---|---|---|
| Commit | 1 | 238, 299 | 2.4, 2.4 ms | 18, 12 ms |
| Commit | 32 | 5,145, 4,747 | 5.4, 5.4 ms | 19, 24 ms |
| Commit | 600 | 30,990, 23,758 | 18, 24 ms | 47, 53 ms |
| Confirm leadership | 1 | 11,379, 11,150 | 52, 57 µs | 0.42, 0.39 ms |
| Confirm leadership | 600 | 776,604, 684,294 | 0.58, 0.75 ms | 5.6, 5.1 ms |

No leader changed. A lone commit took about four times the roofline (a 55 µs round trip and a 0.5 ms sync, measured minutes earlier).
The gap is not explained yet. Candidates are three replicas syncing one disk, and the wake-ups to and from the blocking thread
on a host with no idle core. Repeat this on a quiet host first. Commits during a large snapshot (`STATE_MIB`) are not measured either.

## Traps and mistakes

- openraft sleeps for up to 1 µs to batch flush notifications, which tokio's timer rounds up to 1 ms. Our runtime adapter skips that
  sleep. It was found by reading; its gain was not measured.
- openraft refuses writes while its lease has expired and accepts them again later, so a pipelined batch can overtake a refused one.
  Batches therefore carry their command numbers, apply only in order, and are sent again.
- openraft has one heartbeat in flight per follower. A confirmation behind a periodic heartbeat took 2.98 round trips in simulation.
  With `heartbeat_min_interval`, confirmation rounds replace those heartbeats, and the worst case is under 2.6.
- A single server whose oldest segment file was missing started without the rest of its log. The first guess was that the test was
  wrong and the snapshot covered that segment. It did not; loading now checks that the log reaches back to the snapshot.
