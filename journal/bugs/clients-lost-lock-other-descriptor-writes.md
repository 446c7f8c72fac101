# A lost `fcntl` lock failed only one of its process's descriptors

Found by a tester (a model) with `clients/lost-lock-other-descriptor-writes`, which is also the test. A second descriptor overwrote the new lock holder's data.
[The account of SQLite](clients-sqlite-corrupt-after-lost-lock.md) has the fix and its cost.
