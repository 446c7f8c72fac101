# How others built this design, and what we take or change

The user fixed the architecture: each client writes its own copy-on-write log B-tree, a server finalizes the trees,
and other nodes merge them by key range. The question was which parts of the known implementations stop working at
600 to 1,000 clients and 3,000 waiting trees.

The facts on ScoutFS below come from the project's design study of its source and history (commit c7d5e977). It is
GPL, and none of its code was read or translated while writing ours. The figures on other systems are published
ones or the study's; we did not measure them here.

## ScoutFS

It is the production system with this architecture, on a shared block device.

| It does | At our scale | We do |
|---|---|---|
| Per-client log trees, a sequence and a delete flag on each item, merge tasks under one last-level parent | Works | The same |
| A cache miss probes a 64 KiB Bloom filter of every log tree | 192 MB of filters at 3,000 trees | The server keeps a log index, and a lock grant names the trees that hold the key |
| All clients finalize at a barrier | One slow client stalls commits or merging | One replicated command makes a cut; no client takes part |
| Freeing a tree walks it and allocates blocks | Frees exhaust the commit budget; a full volume cannot delete | A tree owns its segments, and a free is one ledger change |
| Block numbers are reused | A paused node must be cut off from the disk | Block ids are never reused, so a late write lands in a dead segment |
| One lock covers 1,024 inodes with their entries | A shared directory runs at one commit per lock transfer | Key-range locks that split down to one name |
| One task per parent, which may not split | All new files land under one parent | Several tasks per parent; the splice builds any number of parents |
| A merge holds one leaf per input | 192 MB at 3,000 inputs | A fixed window |
| About 650 bytes of metadata per file | 650 GB per replica at a billion files | Columnar, compressed leaves |

## Central metadata servers

MooseFS, CephFS and Lustre send each create to a metadata server. Handing a file from one node to another is then
cheap, and private work is as slow as shared work. Per-client logs invert this: private work needs no round trip, and
a hand-over forces a commit. Pipelines hand files over constantly, so the hand-over is the path to measure first.

## Engineering practice

From TigerBeetle, a seeded simulation of the real code, which is why the clock, disk, network and randomness sit behind
traits from the first commit. From Pebble, running one input under many window sizes and orders and requiring one
result. From Mountpoint for S3, keeping file system logic out of the FUSE adapter.

## Where we left our own starting design, before writing code

| Starting design | Built | Why |
|---|---|---|
| A sequence per change | One per commit | A commit holds one version of each key, so nothing more is needed, and the column compresses to nearly nothing |
| An operation pins locks in key order | All its locks in one request | Key order deadlocks with FIFO range queues; see `lock-protocol.md` |
| Log index by key range and fingerprint | By inode, name fingerprint and inline directory time | It is then a pure function of the committed items, independent of what locks the writer held, and an absent name reads no log tree |
| Data blocks streamed ahead of the commit, confirmed after an epoch change | Written by the commit, from memory | A refused commit is simply written again. That removes the confirm protocol, and the ledger needs no record of freed blocks in open segments. The cost is that a commit carries up to `dirty_limit` of data |
