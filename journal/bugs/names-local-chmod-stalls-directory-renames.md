# A `chmod` of a directory that its node is moving stalls the calls there

Open, with no attempt. A tester (a model) found it with `names/local-chmod-stalls-directory-renames`. It also shows at 465e3c4, in 2 of 4 runs.

**Cause.** A `rename` holds both parents' kernel locks, and its permission check waits for a refresh. The refresh opens the inode by a path that needs one of those locks, until its timeout.
[The refresh after a local change](names-open-uses-old-mode-after-stat.md) adds stalls of a quarter of a lease to those of half a lease. It is kept, since it ends a wrong permission check.
