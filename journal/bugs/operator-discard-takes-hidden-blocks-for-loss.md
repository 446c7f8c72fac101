# `discard-lost-metadata` took a block in an unreadable page for a lost one

A tester (a model) suspected it from reading. `operator/discard-takes-hidden-blocks-for-loss` reproduced it: the stores start while a node's page is unreadable, their disks then fail as a whole, and the command offers the intact node as lost.

**Cause.** A store indexes no record in a page that is unreadable at its start, and answered `Absent` without reading its disk. The same answer was given after the page had become readable again, until the store's retries, one page at a time, came to it.

| Option | Verdict |
|---|---|
| Every read answers `Unreadable` while such pages exist | A reader of a freed block needs `Absent`, to fetch a new view |
| The discard is refused while such pages exist | A real bad sector would block it after a restart, although it [counts as lost](operator-discard-takes-disk-errors-for-loss.md) in a running store |
| The discard has its own request, for which the store reads those pages again | Chosen. The block is absent only if each is still a bad sector on a disk that works |

**Tests.** The scenario, and `hidden_block_is_absent_only_while_its_page_is_a_bad_sector`.

**Limits.** The request needs cluster version 6. An error of a few sectors on every replica still counts as a loss, although it may be transient: no read can tell, and an administrator has to confirm it.
