# Connections on one thread until it falls behind

## Problem

A shard server at 40% of one core switched threads 1.6 times for each file of `churn`, though it received only 1.2 packets. A quarter of its samples were in parking and waking
threads. tokio's multi-threaded runtime wakes a second worker whenever two tasks are runnable, and that worker wakes a third when it finds work.

## Options

| Option | Outcome |
|---|---|
| One runtime thread | 21 to 26% less CPU time in a prototype, but a store would decrypt all its streams on one core |
| Each connection on one of several single-threaded runtimes | Not built. A revocation or a grant goes to another connection, and so would wake another thread most of the time |
| Blocking surplus workers in tokio's unpark hook | Not built. tokio counts such a worker as searching, and would then wake nobody for a task from outside |
| **One home thread, and overflow to the ordinary runtime** | Chosen. It is decided at each wake-up, from the durations of the tasks' recent polls |

The decision uses time and not the queue's length, since four streams of file data saturate a core with a queue of four. Sessions and shards have separate pools, so a long lock
operation delays no lease renewal. Raft, the shard reports and the probes keep their own threads. A simulation polls each future in its caller, so its schedules are unchanged.
