# Transactions bounded by their drain time

## Problem

A `stat` of a 4-byte file took 1.7 s on another node while its creator streamed over 1 Gbit/s, and 17 s at 100 Mbit/s. Commits are atomic and in order, so the revocation waited for the
rest of the running commit and for the open transaction: up to 64 MiB, sent three times.

## Options

Only the last was built; the comparison is an argument.

| Option | Against it |
|---|---|
| Commit the revoked keys first | A crash could then keep a `done` marker without the data that was written before it |
| A smaller `dirty_limit` | No value suits both 100 Mbit/s and 25 Gbit/s |
| Bound transactions only after a revocation has waited | The first `stat` stays slow |
| Send data blocks before their transaction is frozen | The backlog moves to the sockets, and still needs a bound. Overwritten and deleted data is sent too |
| **A limit that follows the measured rate of the commits** | Below |

## Decisions

- **The target is 50 ms plus the least of the last 16 record latencies.** With a fixed target, a disk whose sync takes longer would drive the limit to its minimum, although no smaller
  transaction is faster there. A record waits for a sync at the witnesses, so it measures those disks. The least is taken since records queue behind the client's own data.
- **The limit starts at 4 MiB and grows at most fourfold per commit**, since socket buffers and token buckets make a small burst look fast.
- **Commits below `dirty_limit` are pipelined**, not only those of at most 1 MiB. Otherwise the link would be idle for one record latency in every 50 ms. A cut refuses both records, so the
  repeated record now keeps the data blocks of both. The first version also pipelined transactions that had reached `dirty_limit`. A test of the commit count showed that three were then uncommitted.
- **A pipelined transaction may replace a block of the previous one.** The first version forbade that, so a stream of small writes, which ends each transaction inside a chunk, was never pipelined.
  Its record now releases that block. If both records are refused, the block was never published, and the data of both is written again.

## Measurements

One mount runs `dd` behind a token bucket with a queue of 50 ms, and writes four small files, of which another mount calls `stat`. Real mounts and three stores on one loaded host.

| Uplink | Before, s | After, s |
|---|---|---|
| 1 Gbit/s | 1.7 | 0.15, 0.15, 0.10, 0.13 |
| 100 Mbit/s | 17 | 0.54, 0.52, 0.51, 0.53 |

At 100 Mbit/s, one write of 1 MiB is one operation and takes 0.25 s, so two of them are the floor. In simulation, where writes are smaller, tests assert 0.3 s and a link that is 88% busy through cuts.

## Costs

- While the stores are down, a client that has never written fast blocks after 8 MiB, not 64.
- A burst that `dirty_limit` used to absorb now proceeds at the link's rate.
