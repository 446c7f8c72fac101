# What ends the growth, and the sizes at 10 billion items

Everything here is computed from measured costs, most of them from before the intent log. Nothing was run at these sizes.

## Rate

At 105,400 files/s on separate machines, a file took 290 µs of the shard servers' machines and 350 µs of the stores', tunnels included ([time-at-full-size.md](time-at-full-size.md)). The processes themselves took 172 and 156 µs.

| Machines | Four-core shard servers, files/s | Two-core stores, files/s |
|---|---|---|
| 2 | 28,000 | A cluster has at least three: 17,000 |
| 4 | 55,000 | 23,000 |
| 8 | 110,000 | 46,000 |
| 16 | 220,000 | 91,000 |
| 48 | The leader's limits come first | 270,000 |

So with equal numbers, **the stores' cores end the growth**. Their links come close: at 17 to 24 KB a file, 1 Gbit/s carries 5,000 to 7,000 files/s in one direction, against the 5,700 of two cores.
Fewer shard servers are cheaper for each file, since their messages share packets: 43 µs with two, and 150 with 16, at one rate ([shard-feed.md](shard-feed.md)). The table is therefore low for few.

200,000 files/s with 30% to spare need 21 shard servers and 50 stores. With five six-core servers that is 214 cores, or about 125 without the tunnels.
The next limits are the leader's feed thread, at 240,000 files/s or more, and each voter's index thread, at about 470,000.

## Sizes

| Measurement | Result |
|---|---|
| `bench populate --items 10M`, merged | 104 MB in 23,700 blocks; a snapshot of 32 KB |
| 4,000 almost idle library clients | The leader's RSS grows by 263 MiB, a follower's by 52 to 60, a shard server's by 138 and a store's by 134. A snapshot has 645 KB |
| Unmerged files of `churn` | 40 B each in the log index, and about 0.6 of that in a snapshot ([log-index.md](log-index.md)) |
| A store's index | 16 B a block. It is rebuilt in 0.15 to 0.26 µs a block, from a warm page cache ([store-layout.md](store-layout.md)) |

At 10 billion such items, 4,000 mounts and 48 stores, with 20 s of 200,000 files/s unmerged:

| Role | Memory that grows with these | On disk | Restart |
|---|---|---|---|
| Server | The ledger, at least 32 MB; the index, 160 MB; clients, 0.3 GiB on the leader | A snapshot of about 130 MB | It reads that, and replays up to 128 MiB of log: about 4 s at 14 µs for a commit of 500 B. Loading a snapshot was not timed |
| Shard server | Clients, 0.14 GiB, and their locks; its share of the index | Nothing | Every client reports to its successors |
| Store | 1.5 million blocks, 24 MB; clients, 0.13 GiB, and up to twice that with the mounts' workers | 6.5 GB | 0.4 s with a warm cache |
| Mount, worker | Nothing; the main tree has one more level than at 2 billion items, at most | Nothing | At once |

All of that fits. File data that is not inline adds blocks: 1 PB in blocks of 128 KiB would be 23 billion replicas, or 370 GB of index over all stores. So a store needs 128 MiB of memory for each TiB.

One cost grows with the product of stores and segments. Each store's full pass makes the leader scan the whole ledger, and waits 200 times its duration, but at most 600 s. So it takes up to a 200th of a core for each store,
and more once a pass exceeds 3 s. Indexing the ledger by placement group would remove it, and was not built.
