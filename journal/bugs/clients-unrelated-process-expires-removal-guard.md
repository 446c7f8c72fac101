# An unrelated process ended the removal guard, and `cp a b && JOB && rm a` lost both files

Found by a tester (a model) with `clients/unrelated-process-expires-removal-guard`, which is also the test.

A regression from extending the guard to the whole mount. It kept one time of first refusal, so any process's refused call started the minute. A script whose job took longer got no error.

The guard now has three times: for removals in the loser's session (`setsid(2)`), for overwrites in it, and for all other callers. Only the first ends the whole guard.

Cost: the loser's session can get its minute of errors long after the fence.
