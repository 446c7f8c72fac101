# A reader's hand-off after one durable step

## Problem

On 600 mounts callers spent 83% of their time in hand-offs, and each waited 23 ms at the leader for a whole commit ([time-at-full-size](time-at-full-size.md)). An
[intent record](intent-log-seal.md) makes a change durable in one round trip to the stores. But no view has it until its commit, and every read so far could fall back on a view.

## Which revocations force commits

Counted with a temporary log line in the `costs` tests (20 library clients, simulated time), with the new path off:

| Cause of a forced commit | Long-lived `churn`, 16,000 files | `pipeline`, 160 tasks |
|---|---|---|
| The hint that a reader walks through a directory with new names | 956 | 12 |
| A reader's lookup of a name | 650 | 218 |
| The same, with a footprint that expects a change | 2 | 49 |
| An exclusive lock on a directory's time or names (`rmdir`) | 69 | 2 |
| An exclusive lock on one name: a remote unlink, or a rename into a shared directory | 0 | 0 |

So readers cause 96% under `churn`. A remotely deleted file is at least 5 s old, and a rename takes a free name. Writable hand-offs were left as they are.

## Options

| Option | Verdict |
|---|---|
| Views carry the unpublished items | No wait at all, but the shard must pin them, and a successor without the writer needs marks and waits anyway |
| The shard delays each view of an unpublished range | A view's range can span shards, and the wait blocks the connection that may carry the answer. A reader would wait with its locks pinned, and be fenced for a dead writer |
| A fourth lock mode, for holders that may use no view | Reports and successors need nothing new. But all holders of a key have one mode, so the first reader that needs a view would revoke every other reader, dead ones included |
| The reader keeps no lock | A lookup, an open and a read would each take a hand-off |
| **The writer keeps an ordinary shared lock, and grants carry a mark** | Chosen. Writable requests conflict with that lock, so I2 needs no new rule. Only the reader knows all its marked keys, so it decides when it needs the commit |

These were found by reading, before any test:

- A successor grants what reported readers hold while another client is silent. If that is the writer, only the readers know of the mark. So they report marks, with the writer's id; otherwise any silent client would block them.
- A page read may need the view while a revocation waits for that page's invalidation. So the request for the view of a held lock passes the queue.
- A directory time can be downgraded to a concurrent write without a commit. An unlocked read would then return an older time than a reader has seen.
- A listing continues from views after it has lost its lock, since that lock made every writer commit. With marks it no longer does.

## The model

`crates/logmerge-model/tests/protocols/unpublished_release.rs` has one key, a writer, two readers, evictions, any number of shard replacements, and a fence. With all rules, 15,914 states have no violation.
Each of its 11 rules has a counterexample without it. It leaves out ranges, listings, Raft indexes and early releases, which only the tests cover.

Rules were also removed from the code, one at a time:

| Removed | Client tests that fail | Of 12 seeds of `--suite readers` |
|---|---|---|
| The release waits for the record | Yes | 1 |
| Grants pass the mark on | Yes | 2 |
| The request for a view waits for the writer | Yes | None |
| The writer's report, the readers' reports or the handover has marks | One each | Not run |
| A concurrent write waits for the commit; a listing waits for it; the commit ends the mark | One each | Not run |
| A grant's view, or a requested one, leaves out the marked keys | One | None |

The general suite made only two unpublished releases in a seed, since nearly all of its hand-offs are writable. The version workload makes about 30.

## Policy

Times are simulated milliseconds in the `costs` tests, with 2 ms round trips and 2 ms syncs.

| Mean of | Commits only | A record unless the footprint expects a change | And not with data blocks, nor after wasted records | And the change of a tree waits for the commit of all marks |
|---|---|---|---|---|
| First lookup in `churn` | 11.9 | 8.2 | 8.2 | 8.2 |
| First lookup of a follower | 12.0 | 8.0 | 8.0 | 8.0 |
| A task of monitored directories | 63.0 | 43.2 | 43.2 | 43.2 |
| Of rule directories | 96.0 | 88.3 | 88.3 | 88.3 |
| Of step directories | 74.3 | 85.1 | 74.7 | 74.7 |
| Of nested directories | 49.4 | 66.5 | 57.3 | **52.4** |
| `pipeline`: execute; read outputs | 15.4; 13.3 | 19.7; 17.6 | 16.4; 13.3 | **16.3**; 13.3 |
| `pipeline`: KB written for each task | 211 | 347 | 212 | 212 |

Two cases remain 6% slower. A record only defers the commit, so a client that changes the files within 2 s now waits for it, where the reader did before.
`rm -r` of four files that were just read takes 12 ms instead of 4, after each of the four reads has saved 4. Scatter and gather, and message queues, are 2% slower.

## Failures on the way

- The shard first asked for a commit whenever a range had a mark and no cached items. A writer that had taken the range back then answered without offers, and every second lookup took 20 ms instead of 8.
- One answer offered a directory shared and its time for a concurrent write. Together they left the writer no lock on an uncommitted change. An assertion caught it.
- The slow nested directories were blamed on the reader's own writes, and a longer pause was tried. The cause was the later `rm -r`, to which the uncommitted files could not be offered.

## Measurements

`scripts/measure-hand-offs --warmup 8 --duration 12`: library clients and 6 shard servers, release builds, one idle 32-core host, three alternating runs each. Both builds have the intent log for `fsync`.
So short a run deletes few files, and understates the store traffic.

| Runs 1; 2; 3 | Without (63fbf62c) | With (d1e9c05a) | Target |
|---|---|---|---|
| First lookup p50, ms, with 4.3 ms round trips and 2 ms syncs | 34.1; 34.6; 34.3 | 24.4; 24.5; 24.5 | 17: missed |
| Its p99 | 66.1; 51.4; 53.0 | 41.9; 41.4; 39.6 | 32: missed |
| Raft records for each file, at 15,000 files/s | 0.099; 0.100; 0.099 | 0.014; 0.014; 0.014 | 0.03 |
| Messages to shards | 1.115; 1.187; 1.151 | 1.132; 1.204; 1.191 | 1.2: one run is over |
| Store traffic, bytes | 7,734; 7,677; 7,467 | 8,554; 8,096; 8,440 | |
| The leader's output, bytes | 117; 116; 115 | 61; 61; 62 | |
| CPU µs of servers, shard servers and stores | 293; 306; 317 | 239; 244; 240 | |

## What stands in the way

The path walk. In a 12 s trace of `churn` on 48 clients and 6 shard servers, 1,866 first lookups came with 841 requests for `node-N`, 1,378 for `work`, 1,185 for the task directory and 1,725 revocations of a file's name.
With the 732 revocations of a task directory that is 4 round trips in series, or 17 ms at 4.3 ms, before the record. A name and its inode are mostly in different shards, so a grant cannot run ahead of the walk.
Letting the answer for the task directory wait for the record of its newest names would save at most half a round trip, and was not built.
