# A write that exactly fits in a quota can get `EDQUOT` (open)

A tester (a model) saw it in one write of 300 to 11,000, with a limit that fits exactly and a remote `stat` of each file. The next write succeeds.

**Cause, from reading the code.** A client confirms a revocation with credit that it has spent but not committed. If it commits before the leader decides, those bytes count twice, as usage and as credit.

**No fix was built.** A report after each commit would narrow the race but not end it. An exact fix needs the held credit stated for each transaction, so that the leader can subtract the published ones, which changes a message and the replicated credit.

**Test.** `field/write-within-quota-fails-after-remote-stat`, a nondeterministic expected failure.
