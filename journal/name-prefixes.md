# Names with a common prefix

In one shared directory [mdtest](mdtest.md) was 4 to 16 times slower than in private ones, and its removal lost to MooseFS. A directory with several writers was locked name by name,
and a name that two nodes had read had to be revoked from three. But each rank's names are adjacent keys, and so are the outputs of one sample in a pipeline.

A client whose last misses include 16 names with a prefix in common now desires the range of that prefix. The leader grants it if it is free, and holders offer it as they offer a
whole directory. No message changed.

| Leader messages per file; 20 simulated clients with 1,000 files each | Create | Stat | Open | Unlink |
|---|---|---|---|---|
| Name by name (`file.INDEX.RANK`, which still is) | 0.96 | 0.14 | 0.15 | 0.69 |
| Prefix ranges | 0.02 | 0.95 | 0.41 | 0.11 |
| The recipient of a prefix also gets recently used inodes | 0.02 | 0.16 | 0.11 | 0.06 |

- The second row made `stat` worse. Single names had brought their inodes, and now the holder kept those as recently written.
- The log index knows names by fingerprint, so the view of a range names every tree of a large directory, and each lookup would request a view of its own. A miss therefore loads 1,024 names of the
  prefix. From 256 trees on it does not, and a name costs one message as before.
- A threshold of 4 names was rejected on paper: five outputs of one sample would read every tree of a busy directory to save one request.

## On mounts

The method is that of [mdtest.md](mdtest.md), at `opt-level = 2` without LTO, on a host that builds and tests shared.

The first series, at 52aadfb, **did not finish within 150 s in two of three runs**. After a merge, 24 shared grants started a scan before 16 names had shown their prefix. The group was
not free, so each name cost a request. In 965447d the prefix takes precedence, which took a test of that case from 1.01 to 0.03 requests per file.

| 965447d, alternating, with lock tracing on | Create | Stat | Open | Remove | Runnable threads at the end |
|---|---|---|---|---|---|
| logmerge | 36,930 | 115,252 | 110,551 | 37,100 | 47 |
| MooseFS | 9,648 | 20,912 | 12,442 | 9,027 | 76 |
| logmerge | 68,818 | 191,036 | 179,621 | 47,306 | 48 |
| MooseFS | 9,474 | 21,957 | 13,726 | 9,754 | 15 |
| logmerge | 73,217 | 198,558 | 172,353 | 68,172 | 21 |
| MooseFS | 9,985 | 23,330 | 14,607 | 9,761 | 21 |

Eight runs of that commit preceded these. Five finished, and the four of them that recorded it removed 30,400 to 61,600 files a second. Three, on a busier host, were stopped by a timeout of 38 or 70 s.
The one with a trace was still removing files, with under 1,000 requests per mount. **The other two have no trace.** Every rank must create as many files as the fastest did in 4 s, so uneven
CPU time makes a run long. MooseFS was slower than in the earlier series.

A prefix with over 64 separately held ranges is never granted as one, so a client that has reached that many stays at a request per name.
