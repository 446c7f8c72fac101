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

