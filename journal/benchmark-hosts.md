# A benchmark that survives lost hosts

Two runs on 600 machines gave no result, because each lost two client machines ([separate-machines.md](separate-machines.md)).

## Delivering handoffs

A handoff crosses a grid of hosts in two hops, so a dead host also drops the messages of others.

| Option | Outcome |
|---|---|
| Direct connections | Rejected: at 40,000 files/s a host would send to each peer every 22 s, and that network delays a packet by up to seconds after 30 idle ones. A late handoff finds its file committed, which shortens the first lookup |
| A few fixed peers for each client | Rejected: fewer clients would read each directory, which is an easier workload |
| Acknowledge each hop | Rejected: twice the packets |
| Repeat an unanswered request once, through host 0 | Chosen. A host that host 0 cannot reach is lost by definition, so once is enough, also for a broken link between live hosts. The receiver remembers its result, so a delete runs once |

## Judging a missing change

The cluster fences a dead client after 11 s, and the benchmark declares a silent host lost after 20 s. So a reader sees `ENOENT` before
its cause is known. Waiting for the decision would block the reader. Excusing every file of a lost host would hide wrong answers from before its
death. Instead the reader reports the change with its writer, and host 0 counts it as wrong on the next message from that host.

Three of eight mounts were killed during set-up, load and verification, in seven runs. One gave a false wrong answer: a `shared-directory` file
of size 0. Its client had presumably committed between the create and the write. That is now a missing change too, except in `churn`, where the rename follows the write.

Two cases are judged less strictly than is possible. A delete by a host that was lost is never taken as committed, however old. And a
missing change within the last 2 s of its writer's life is excused.

## 600 processes on one machine

1,000 clients with two threads each, on tmpfs, `churn --rate 40000 --time-scale 0.02`, 32 cores at a load average of about 55. One run each.

| | No fault, 25 s | One host absent, two killed, two stopped, 50 s |
|---|---|---|
| From the first process to the load | 2.7 s | 10.9 s, with a join timeout of 8 s |
| Files started per second | 39,737 | 39,946 |
| End of the load, after `--duration` | 1.6 s | 2.6 s |
| Last commit's barrier; all later phases | 0.09 s; 0.75 s | 0.04 s; 0.30 s |
| Network thread of host 0; of another host, share of a core | 4.2%; 0.5% | 3.6%; 0.5% |
| Peak RSS of host 0; of another host | 56; 28 MiB | 55; 26 MiB |

The late end comes from the overloaded machine. Three runs of 20 s with no fault on a quiet one, at 617848c:

| | First run | Second | Third |
|---|---|---|---|
| From the first process to the load | 1.9 s | 0.6 s | 0.5 s |
| Files started per second | 39,946 | 39,950 | 39,949 |
| End of the last commit, after `--duration` | 0.95 s | 0.05 s | 0.05 s |
| Round trip of a handoff, p99 | 2.9 ms | 1.0 ms | 1.0 ms |

## Why two runs reached 97.2% of their rate

The suspicion was a bias in the generator. There is none: see the table. `files_per_second` divides by the time until the last commit has returned.
The `fsync` run lasted 15 s, so 0.43 s explains its 11,662 of 12,000. The `churn` run lasted 300 s and would need 8.8 s, but it was saturated, so
it more likely left files unstarted. Neither report was kept, so both are inferences. The report now has `started_files_per_second` and the time
of each phase. Every host also sent its histograms to host 0 between the load and the last commit, inside the timed phase; they now follow it.
