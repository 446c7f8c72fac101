# mdtest beside the peers

Commit 515b1f2, 24 ranks on 24 mounts of one 32-core host, in this order. Each phase runs on another mount than the one before (`-N 1`), and each mount's root is
synced after each phase. Other tests shared the host at times; mdtest alone gives a load average of about 20. The earlier attempt used OpenMPI, and this one MPICH.

| System | Directories | Round | Create | Stat | Open | Remove | Load average |
|---|---|---|---|---|---|---|---|
| logmerge | private | 1 | 234,516 | 248,298 | 224,306 | 154,516 | 33 |
| MooseFS | private | 1 | 17,361 | 38,012 | 20,398 | 16,892 | 27 |
| CephFS | private | 1 | 817 | 1,132 | 3,027 | 807 | 23 |
| logmerge | shared | 1 | 18,578 | 55,390 | 13,418 | 5,345 | 48 |
| MooseFS | shared | 1 | 9,007 | 22,529 | 13,878 | 10,765 | 76 |
| CephFS | shared | 1 | 900 | 1,456 | 7,543 | 752 | 74 |
| logmerge | private | 2 | 137,758 | 217,808 | 145,987 | 116,959 | 75 |
| MooseFS | private | 2 | 12,123 | 28,357 | 17,520 | 11,807 | 72 |
| CephFS | private | 2 | 919 | 1,232 | 4,069 | 632 | 52 |
| logmerge | shared | 2 | 14,037 | 54,613 | 33,152 | 8,203 | 49 |
| MooseFS | shared | 2 | 12,991 | 30,996 | 17,732 | 12,544 | 47 |
| CephFS | shared | 2 | 1,216 | 1,838 | 10,343 | 1,096 | 31 |
| logmerge | private | 3 | 237,512 | 240,470 | 201,589 | 134,538 | 31 |
| MooseFS | private | 3 | 15,024 | 35,176 | 19,225 | 15,865 | 26 |
| CephFS | private | 3 | 1,227 | 1,603 | 5,661 | 877 | 17 |
| logmerge | shared | 3 | 24,488 | 61,594 | 28,241 | 10,975 | 18 |
| MooseFS | shared | 3 | 16,501 | 35,307 | 18,584 | 15,779 | 16 |
| CephFS | shared | 3 | 1,498 | 1,900 | 11,633 | 1,002 | 16 |

Removal in the shared directory loses to MooseFS: it still costs 0.76 lock requests a file ([first-lookup.md](first-lookup.md)). Before names were offered in batches,
one run on an overloaded host lost there in every phase. [name-prefixes.md](name-prefixes.md) has the later fix.
